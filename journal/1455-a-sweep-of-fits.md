# A sweep of fits

Component: library. Status: record.

115 fits on 7,000 rows at two sites covered every family and penalty, weights from 1e-12 to 1e12 with many or few zeros, gaps, offsets, cohorts, rare levels, dependent columns and separation.
Each result was judged by the Newton step that remained, computed on the pooled rows with statsmodels' links and a QR factor. The failures, and the fits with many round trips, were repeated
with the client of `46d2fcaa`. No coefficient was off by more than 1e-9. Three things were mended in `glm.dml`.

| Showed | Cause | Fix |
|---|---|---|
| Five of eight exact least-squares fits, such as a total on its parts, were refused for "too few rows". Two of them used to complete | Newton's step lands on the minimum, where all but a few residuals are exactly 0 | each step stops 1e-13 short. The last one is added without a pass, so the result is as exact as before |
| A weighted ridge's standard errors were 4e-8 off, with a penalty 1e8 times the rows' curvature | the sandwich took the penalty off the Hessian again | it asks for the cross product itself. They are right to 6e-16 |
| A lasso on separated labels took 37 iterations and 118 round trips | a step could move the scores by at most 2 | under a penalty the limit grows with the coefficients: 14 and 34 |

An exact fit's residuals are only rounding, and so were its z and p. They are now NaN. `ridge.dml` still gives such errors, as statsmodels does, since changing it would void its approvals.

**What failed.** Stopping short moved the standard errors of a nearly exact ridge by 3e-7, since the shortfall lies along the residuals. Least squares now takes its residuals at the final point.

**False alarms.** The reference was wrong three times: statsmodels clips a complementary log-log, and its precision ran out for a year beside its square, and for a total beside its parts under weights of 1e12.
In a centred basis the year's coefficients agreed to 1.2e-10. The last was not checked another way.

**Left.** A Poisson fit of a constant label is refused, which used to complete. So is a column that has one inexact value, such as 1.1, in all rows of positive weight, as it was before.

**Tests.** The last three in `test_hard_fits.py`.

## Two more, from reading

**Ranking levels for a mean.** The mean of a flag with gaps binds the bins three times: by its ones, its zeros and its gaps. Each merge asked the largest lender for its own counts
([1452](1452-levels-merge-by-risk.md)). So the client was sent 1,622 present cells and 1,619 ones of a level whose three zeros that lender refuses, though it showed neither.
With several such outcomes the rates now come from samples alone. The test is `test_ranking_the_levels_for_a_flags_mean_does_not_count_its_few_zeros`.

**Weights that are all 0** were blamed on the bins, once those were weighted. They are now found with the other faults of a weight.
