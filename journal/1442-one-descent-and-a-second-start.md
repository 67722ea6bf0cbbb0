# One descent, and a second start in place of three checks

Component: library. Status: current.

Replaces the checks of [0760](0760-fits-without-a-hessian.md), [1230](1230-a-dependence-across-a-withheld-block.md) and [1345](1345-bfgs-stops-short-along-a-dependence.md),
and the clamp of [1346](1346-scores-beyond-a-links-clamp.md).

**Showed.** Without a Hessian, an L1 fit stopped far from its optimum, since no check ran for it. An L2 fit passed its check if the dependent columns were the 11th and the
30th: the probe's two cells differed by 0.001, and it was solved to three digits. A probit with scores beyond 15 was 1e-8 off, and claimed 2e-14.

**Fisher scoring is gone.** Every link now uses its true curvature, so a fit with a Hessian is always Newton's method, with one rule for ending: the next step would move
the scores by 1e-12. The expected curvature is used for the first step, for standard errors, and where a loss is concave. The probit's tails are computed without their factor
exp(-s^2 / 2), so they need no clamp, and the continued fraction beyond it went too.

**BFGS stays,** for want of a lawful Hessian ([1441](1441-no-standard-error-without-a-bound.md)). It now starts from the blocks that the sites release, where it began with a diagonal.
So it knows a dependence among those columns from the start. For the others:

| Check | Verdict |
|---|---|
| More probes, solved to more digits | keeps two routines of conjugate gradients, a set of fallback weights and a test in the client, and still does not cover L1 |
| Two descents side by side, from nearby starts | no more round trips, but both take nearly the same path, and would stop short together. Not built |
| Move the result by 1e-3 in a random direction, and descend again | chosen. It is the same loop, covers every penalty, and asks only for gradients |

Where the descent stalls, it cannot undo the move either. The two results must agree within the tolerance, and their distance enters `estimated_error`. A dependence is missed only if the
move is orthogonal to it to five digits. That is a test and no proof.

**Round trips,** on 12,000 rows at two sites, with three numbers and, without a Hessian, two text columns:

| | With a Hessian, before | after | Without, before | after |
|---|---|---|---|---|
| Logit | 16 | 10 | 30 | 30 |
| Least squares by `GLM` | 8 | 9 | 167 | 22 |
| L1 logit | 21 | 10 | 43, unchecked | 45 |
| Probit | 20 | 10 | 43 | 28 |

**A wrong guess.** The first version took 54 round trips for 21 iterations, and the second descent was blamed. The boundary log showed the whole job being run twice. The sum of a centred
column is only rounding, and so is the intercept's gradient at the label's mean. The accuracy check answers such a sum with a further run. Putting the centre and the start 1/64 off
took the logit from 16 to 10 round trips, and from 54 to 30 without a Hessian. An L1 fit without a Hessian is still run twice, for a reason that was not found.

**Checked.** Every family and link, with random weights of which 30% were zero, gaps, and offsets but for the inverse link, both ways, against statsmodels. The coefficients agreed to 4e-14, and the standard errors to 1e-13.
