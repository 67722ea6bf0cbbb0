# E13, E14: two needless refusals, and a slow fill

Component: joins. Status: current.

**Found by** an independent model-run test of ordinary scripts. All are open. None gives a wrong answer, and no fix was tried, for lack of time.

| How it shows | Likely cause | Test in `NeedlessRefusalsTest`, expected to fail |
|---|---|---|
| E13: `mean(debt / income)` across a partner and a lender is `CROSS_SITE_ROWS`, and the hint says that masked exchange would not help. `debt * (1 / income)` completes | `SplitFactors` and `Factors` split only products | `soIsTheirQuotient` |
| E14: Newton's method for each loan's rate completes with 5 turns and is refused with 8 | The rows' ranges widen in each turn, until a divisor's holds zero | `newtonsMethodForEachLoansRateMayRunPastConvergence` |
| Filling a 100 x 100 matrix cell by cell from one aggregate takes 25 s, and 1.9 s from a literal | `Meter` counts the whole chain of pending values again and again | None, since it would be timed |
