# Short jobs on overloaded cores

Component: jobs. Status: current.

**Bug H12.** Short jobs that did not need an unreachable site outlasted its outage. [0410](0410-a-third-final-check.md) has the runs.

**Cause.** A short loop stopped being urgent from about its eleventh step. Urgent passes slowed down for long jobs that would never join them.
And a new term made the sites forget every attempt's values and its count of steps. So all the long loops came back as urgent first steps
and young jobs, with their vectors to rebuild, beside the short ones.

**Fix.** Both cures of 0410 are taken: at most four steps count towards urgency, and an urgent pass slows down only for jobs whose last pass
was urgent. Values and counts of steps outlive a leader ([0581](0581-leaders-that-a-job-did-not-kill.md)). A young job's rebuild is urgent, unless it is heavy.

**Test.** `SharedScanTest` has one for each rule. They show the scheduling, and not the deadline, which only `outages --size stand-in-slowly` can.
It was run once, unchanged, with seed 4102 on eight cores at `623340d6`, and passed. During the two outages 35 and 29 other jobs came and completed, in a median of 1.4 and 2.3 s.

**It is not cured.** The same run at `704b5594` failed `others-proceed` for eight jobs. The three that it named carry a vector, and waited 135 to 149 s. The machine's other 24 hyperthreads
were running tests meanwhile. None of the 522 answers was wrong.

**Cost.** More passes in a burst: 0410 saw 73 for about 50 with the first cure alone. That was not measured again.
