# A zero from X'X and a whole product passed for exact (R7)

Component: accuracy. Status: current.

**How it showed.** A residual's product with a column was read from X'X, and was exactly zero in the script and in its lone perturbed run ([0863](0863-ranges-beside-a-lone-run.md)). And `1e7 * (t(fee) %*% (fee > 0) - 600)` was returned,
though the fees' last bits were lost in each site's sum.

**Cause.** A zero was disturbed only by the size of its pivots' terms. Whole products were left out of the check that whole sums get.

**Fix.** A zero is disturbed by the size of the terms with fractions that it took from the table (`GramTable`). Two levels of one column have no such terms, and keep their zero.
A whole product with a vector is treated as a whole sum is: if the script magnifies it, the sites confirm that it is exact.

**Tests.** `LoneRunRangesTest.theRunsErrorsMayCancelExactly` and `LateTiesTest.aWholeProductThatIsMagnifiedIsRefused`.

**Cost.** An ill-conditioned fit to whole columns takes one more round trip, with a pass that is not vectorized.

## What remains

A whole cell of a product of two matrices is still taken for exact. Every X'X of counts or dummies has such cells, and the slow pass over it grows with the square of the columns.
[`1252`](1252-what-rests-on-a-whole-sum.md) has since fixed it for small tables.
