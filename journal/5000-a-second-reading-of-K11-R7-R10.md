# A second reading of K11, R7 and R10

Component: accuracy. Status: record.

**The problem.** Three marked tests stood under "lost or wrong". A review held that each asks for the wrong thing: a refusal, where the
result that is returned is right. A reader who had written neither the tests nor the review was to confirm that, or else call each a bug.

"Right" has the manual's meaning: within 1e-9 of exact arithmetic, or of the pooled run on the rows as they are stored.

## What was run

| Id | Books | Outcome | Verdict |
|---|---|---|---|
| K11, the marked script | 300 | 35 returned 2, as exact arithmetic and the pooled run do; 265 refused | The test was wrong |
| K11, tested for the very value that each book's pooled run has | 300 | 299 refused; one returned 2, as exact arithmetic does, where the pooled run gives 3 | Right by the first meaning only. The manual's table now has the case |
| K11, tested for 0 | 300 | all refused | |
| R7 | 4,000 | 3,752 equal the pooled run; 248 refused, among them all four on which the pooled run picks the rare result | The test was wrong, and there is a limit |
| R10, on real sites | 4 spellings | all refused | Only the stand-in of the driver's tests, which multiplies in doubles, had it |

**R7's evidence is weaker than it looks.** That none of 4,000 differed is no luck. On these small books the engine's mean and the pooled one
probably have the same bits, so the script's own run *is* the pooled run. An engine whose mean differs in its last place picks for itself, and would
differ from about one returned result in 1,000 here. In general, if a share p of roundings picks the rare result, n runs all miss it and one more engine
meets it with probability p (1 - p)^n, which is at most 1.1% for n = 32 and 4.3% for n = 8. With the script's own run that is n = 9, and 3.9%.
No number of runs makes that zero, and such a script has no one answer. The one rule that removes the class, to refuse whenever runs part, also
refuses conjugate gradient. So it is a limit of the first promise, stated once, in the limitations.

## The tests now

`UnfollowedTiesTest` holds the first two scripts to "the pooled run's, or refused", on several books, including two where the pooled run picks the
rare result. R10's is in `core/test_partners.py`, on real sites, and still demands the refusal.
