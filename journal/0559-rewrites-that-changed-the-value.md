# Rewrites that changed the value (R9)

Component: accuracy. Status: current.

| How it showed | Cause | Fix |
|---|---|---|
| `sum(cbind(X, gaps) * cbind(Z, zeros))` was a number, not NaN | `Bilinear` dropped a term that meets only zeros | such a term gets a table of its own, which shows its gaps |
| `t(U * c) %*% r` was 1e-37 where `U * c` underflows | `MoveWeights` multiplied `c * r` first | the rule is deleted. It already had four guards |
| `prod` over rows was 1 where the running product is 0 | logarithms do not underflow | refused unless every order of the rows gives the same (`RunningProduct`) |
| Rows that underflow in only one order, in a fused score | the premise bounded X only from above | a second premise bounds it away from zero |
| `max(s) - min(s)` of `W %*% a - W %*% b` was off by 7e-5, where a time stamp's coefficients cancel | the fused score is small, and so is its rounding | a coefficient that falls below 2^-6 of its peak needs cells of at most 2^10. Below 2^-16 the job starts again without fusing |
| Rows that underflow under a view | a chain of scales was one scale, and went into the weights | a view that scales down and then up is computed as written, and so is a tiny score |
| The same in a table of moments | a tiny factor hid behind a huge one, or a zero was scaled up | such cells are taken from the rows |
| Three factors across two sites | each side multiplied its own first | a premise bounds each, and the job is refused if it fails |

**Tests.** `ReorderedArithmeticTest`, and the last eight scripts of `rewrites.dml`.

**Cost.** A design that is weighted in a loop, such as `colSums(X * r)` or `(X * y) %*% w`, is built tile by tile again: about 20 times the work at a site, by
[0163](0163-cliffs-beside-the-stacked-scan.md). A job that fuses makes one more count, which takes a pass. A loop in which a fused coefficient returns to zero, as in a lasso, starts again once and keeps its score. An approval from before does not cover the new counts: under it a
loop keeps its score instead, and three factors across sites or a `prod` are refused until it is renewed. `prod` takes two more sums in the same round trip. It
is refused where a bad order of the rows would leave the range, even if the actual one does not.

**What remains.** A sum below 1e-290 can be taken for zero. Disjoint indicators give true zeros in every table, and only a pass could tell the two apart. A premise on each table
would cost every job on a shared table a pass. Its test is expected to fail. A cell of 2^10 is still large beside columns of 1e-5,
which [0951](0951-the-rounding-of-a-shrunken-coefficient.md) mends.
