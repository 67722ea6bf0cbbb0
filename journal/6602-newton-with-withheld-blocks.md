# Newton's steps, and standard errors, where blocks of the Hessian are withheld

Component: library. Status: superseded in part by [9215](9215-N8-standard-errors-without-a-bound.md).

Replaces the method of [0256](0256-fitting-without-the-hessian.md), and the verdict of [1441](1441-no-standard-error-without-a-bound.md).

**The problem.** A logit on 25 columns, ten of them text, at seven lenders with 500,000 loans, took 180 round trips and 442 s on three cores, and had no standard errors.
Of its 96 features, 66 pairs of columns have a rare pair of levels at the smallest lender, and 8 even at the largest.

| Where the round trips went | |
|---|---|
| `prepare` | 30 |
| BFGS from a matrix that took each text column for unrelated to all else, and then a second descent to check the first | 67 iterations |
| Seven further runs of the accuracy check, which began when the first had ended | about 70 |

## Estimating the blocks

In NumPy, on that book. The spectrum is that of the true Hessian against the estimate. The iterations are to 1e-11, with BFGS for the last ones.

| A withheld block is taken from | Spectrum | Worst standard error | Iterations |
|---|---|---|---|
| (nothing is withheld) | 1 | 0 | 9 |
| the dense columns, for every pair of sparse ones | 0.58 to 1.67 | 8.4% | 17 |
| the dense columns, for the pairs that some lender withholds | 0.60 to 1.50 | 7.1% | 15 |
| the same for each lender by itself | 0.72 to 1.22 | 6.0% | 13 |
| **the dense columns, and the largest lender's further relation, scaled up** | 0.82 to 1.19 | **1.0%** | **12** |

I expected each lender's own blocks to be best. But then the small lenders' share of a real relation is left out, and it takes seven times the fragments.
A product of the Hessian with many vectors would be exact, and would rebuild the withheld cells, so it is not asked for.

| Also tried | Iterations, from 12 |
|---|---|
| SR1 in place of BFGS | 12, and not monotone |
| The two descents share their secants | 12 |
| The first step is damped to 0.7 | 12 |
| **The first step lowers the intercept by half the scores' variance** | **11** |

## What each change gained in the engine

| Change | Round trips of `prepare` + `glm` |
|---|---|
| Before | 30 + 150 |
| Certified bins, the estimate, and the two descents side by side | 11 + 31 |
| No op swings in thousands of cells (below) | 11 + 17 |
| Means, spreads, the label's checks and the withheld blocks are asked for together | 11 + 16 |
| In `prepare` the label's check joins the first trip, variances take one pass, and the first pairs are probed beside them | **6 + 16** |

The last row took 159 s on three cores, with cold sites and beside a whole CI. Its slopes were 1e-11 off, and its worst standard error 0.75%. With only three of the lenders it took 5 + 17.

All rows but the first ask for passes and no table of moments. On ten columns a table with withheld cells cost two more trips, for its ways round, and was no faster. The third and fourth rows are worked out from the steps in a site's log.

**The accuracy check doubled the job, before and after.** It follows each cell that swings 16 times, has room for 4,096, and draws eight runs if that is not enough. A loop that scattered blocks into a 97 x 97 matrix
swung every cell, and so did BFGS's two outer products on one line. Blocks are now assigned by rows, and the update is one product. A fit with over ten BFGS iterations of so many features still pays.

## When the estimate is poor

1441 found a z that was 128% off: a block is withheld for its nearly empty cells, and closely related columns have those. That still holds, and there is still no bound. But BFGS meets the true curvature on its way to the minimum, from two starts.
So a column's errors are shown only if what BFGS has learned would move none of them by 8%. The errors themselves never take that in, since with few withheld cells they would give those cells.

## What went wrong

- The loop's test was moved into a variable, and a `stop` after the loop read it. The accuracy check's other arm of that test then failed, and two exact fits were refused.
- The second descent took the first one's untried step whatever the loss. With one row that outweighs the rest, the site refused the gradient there.
- With variances in one pass, a constant column had a fit refused: one run of the accuracy check took another column's variance for noise, and gave it 0. `NoisyAggregates` pairs the runs' sums by their order,
  and it seems that the order differed where the first pass was centred on the constant itself. The centre now avoids round numbers, and the pairing is unchanged. Two passes also mend it, but a logit on 13 columns then takes 22 round trips, where its test allows 20.
- Stopping at 1e-10 is within the tolerance, but leaves a small coefficient fewer digits than before. So a fit of under ten iterations goes on to 1e-12.

**Not mended.** The fit takes 22 round trips, and the aim was 20. One of `prepare`'s is the thorough check, set off by a near tie that is reported at the line of `groups`; I did not find its cause.
C21 remains. Columns that nearly depend on each other get BFGS from the first estimate alone, and no errors.
