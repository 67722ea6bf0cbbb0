# Why conjugate gradient is run 32 times

Component: accuracy. Status: current.

**Problem.** In the burst, 21 jobs were run 30 more times (`CHEAP_RUNS_AFTER_PARTING`). Perturbed runs were 82% of the coordinator's samples for CG and PCA.

**Wrong guess.** That `SwingingCells` picks up a cell of the residual late, when it is already tiny, so that it has not "died away" against its own short series.
The series that `Waypoints` took for parted were printed, for 18 CGs and 6 PCAs of the mix on one lender of 60,000 rows. Five CGs parted, and none for that reason.

| Jobs | What parted | How |
|---|---|---|
| 4 | the whole of `beta`, of norm 2 | in the one that was read, `-0.92 -1.1 -1.1 -1.2` against `-0.92 -0.96 -1.1 -1.2` in turns 13 to 16 of 82, and then the same to the end |
| 1 | 57 cells of X' times the carried residual, which tends to the penalty times `beta` | by up to a quarter in the first turns that were watched, and then the same |

**Cause.** The runs really do part. Without reorthogonalization, rounding brings back a large eigenvalue that CG has dealt with, and costs it a turn. Which turn depends
on the last bits. One run is then a step behind the other while `beta` still moves by 5% a step. `0213` measured 0.2% between two runs in NumPy; these differ by some 5%.

**Options.** None of the first four was built. Each was dropped for the script beside it.

| Option | What it would miss |
|---|---|
| Call 20% far, in place of 2% | chaos about a level ten times its swing |
| Forgive a run that is only a turn behind on the same path | a descent that leaves a saddle, where that lag is the only sign (`LuckyAgreementTest`) |
| Forgive a parting of one or two turns | a choice made just as the runs part. It would not clear the carried residual either |
| Eight runs where each is costly | a choice that falls one way 7 times in 8: 8 runs all take that way 34% of the time, and 32 runs 1.4% |
| Keep the sign, and make a run cheap | nothing |

The last was chosen (`1491`). What makes the parting harmless is that a convex quadratic has one minimum, and no trajectory shows that. Nonlinear CG on a loss with
two minima looks the same.

**Left.** Those jobs still take 32 runs, one after another on the job's thread. They are independent between round trips, so idle cores could share them; the job's memory account
and the history of aggregates would have to allow it. Each draw also keeps its own copy of a shared table, 1.3 MB for 401 columns.
