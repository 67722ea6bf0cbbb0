# Two guards judged a column by its mean (R9, R10)

Component: accuracy. Status: current.

**How it showed.** Both limits were known from [1020](1020-balanced-whole-numbers.md) and [1021](1021-a-zero-that-is-scaled-up.md), and both gave wrong answers.

- With `s` of ±1, `a` of ±1e10 whose product with `s` adds up to 0, and a partner's `z`, `t(s) %*% (a + z)` was off by 2e-4. Both means are zero.
- With cells of 1e50 and 1e-170 in rows whose weight is 1e-170, a cell of `t(A * w) %*% C` was 0 and not 4e-288. The weighted means are below 1.

**Fix.** A whole cell of a table that is far smaller than its columns make likely disturbs the result by their size (`BalancedCells`). That size comes from the diagonal or from the sites, which now
tell it for a zero too if a column's cells are over 16 times its mean (`MomentSizes`). Under a weight that is not a mask, every zero of a result needs the premise that no factor is tiny, whatever the means are.

**Tests.** `ReorderedArithmeticTest.twoColumnsWithMeansOfZeroMayBalanceEachOther` and `aSmallMeanDoesNotHideCellsThatScaleUpAZero`, and `MomentTableTest.aZeroTellsItsSizeIfAColumnsCellsDwarfItsMean`.

**Cost.** A site tells the exponents of two spreads in one more case. A weighted table with a zero, such as the Hessian of a fit with dummies, costs a count for each weight and at most one more round trip.
