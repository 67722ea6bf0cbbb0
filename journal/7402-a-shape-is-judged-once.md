# A sum's shape is judged once

Component: disclosure. Status: current.

**Problem.** The part rule was a quarter of a small lender's time in the burst, most of it in reading recipes column by column ([6002](6002-where-the-time-goes.md)).

**Method.** 30 approved jobs of the tape's burst, with 60 iterations, at two lenders of 5,600 and 6,300 rows that had just started. Samples of a flight recording at both, in one run each, on four busy hyperthreads. Every answer was right in each run.

| Change, each on top of the last | All samples | In the policy | Reading sets | Reading tests | Rare pairs | Each round trip |
|---|---|---|---|---|---|---|
| Before | 9,601 | 2,213 | 519 | 110 | 83 | 210 |
| A name without shifts, scales, fills and caps (`SumShape`), and [the rule for pairs](7401-one-rule-for-two-columns-bins.md) | 9,121 | 2,700 | 465 | 112 | 104 | 326 |
| Loops for streams, and ties sought only beneath comparisons | 8,737 | 2,425 | 391 | 64 | 64 | 197 |
| One judgement for a step's sums of one shape, and groups asked for before sets are read | 6,975 | 1,691 | 162 | 31 | 42 | 142 |

The last four columns grow with the jobs, and fell from 922 to 377. The rest is paid once for a version or a cohort, and is most of so short a burst. The totals moved with the machine's load too, so the policy's share barely did: 23% before, 24% after.
The whole burst of 200 was not run.

**The wrong guess.** The new name gained nothing by itself. A count showed why: one lender judged 597 sums, of which 330 were distinct and 204 had distinct shapes.
A job's perturbed runs arrive in one step, so all missed the cache together. And a check began again, after reading all its sets, whenever it found that it needed more memory or a survey.

**Set aside: one judgement for all jobs with the same curves and cohort.** No two jobs of the mix have the same columns, so a name cannot be shared. Judging all 360 columns once would blame the later column of each rare pair, and a job that leaves out the earlier
would miss the cache. Small lenders have many such pairs.

**Left.** A check still begins again when it outgrows its small workspace. Comparing each amount with all earlier ones in a new cohort (`Likeness`) is now as dear as reading the sets.

## A score that the planner changed

`validate` on one segment was refused for bins that the site had listed itself. Within a cohort the planner replaced the cohort's test by 1, also where it was a level of the model. The site judges the other segments too, and there the score was then another.
A compared value now keeps such a column. Keeping every test beneath a comparison would have changed the fragments of approved scripts that zero their rows.

## Two small faults, not mended

- **P9.** With an age, `quantileOf` compares two equal bounds, which the accuracy check takes for a tie. Deciding that by the bins in place of the values left the seventh round trip, so it has another cause too. The change was not kept.
- **A column with exactly 50 exceptions** is withheld in some runs only. By reading: `TermTally` pairs off unequal terms as a majority vote does, so two exceptions that begin a thread's rows count as one. An exact count needs the commonest value first, and so a second look at each open cell.
