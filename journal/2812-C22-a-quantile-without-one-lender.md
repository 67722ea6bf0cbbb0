# C22: A quantile was taken from the other lenders' rows

Component: library. Status: current.

**Found by:** an independent model-run attempt to break the rule for proportional columns.

**How it showed.** One of two lenders refused a column as a near copy. `describe` gave a lower quartile of 52.34 for 31.76, with no warning.

**Cause.** A bin that cannot be divided is estimated from each lender's own pieces. The lender that refused gave none, and the rank among all rows was looked up among the others'.

**Fix.** The rows that no piece has count as one piece that spans the bin. If that is open-ended and holds over a tenth of the rows, the quantile is NaN. `psi` uses the same pieces, and was not examined.

The refusal was needless too. The column was 1.5% of another in every row, rounded to cents, and `Proportion` allowed for cents only in amounts of 10 or more. It now does so for any amount in whole cents.

**Tests.** `test_a_quantile_is_not_taken_from_the_other_lenders_if_one_counts_nothing` and `PartRuleTest.aFewSmallAmountsThatWereRoundedToCentsAreNoExceptions`. Both failed without their fix.

**Cost.** The library's version changes.

## What else that attempt found

- A number that orders the rows nearly as an earlier one does gets one bin: an information value of 0 for 0.75, for a net income after a gross one. Every edge of it lies within 49 rows of some cut of the other, so that is the rule's price.
  The warnings blamed too few rows, and now name this cause too. `means` by such a column shows its one bin, and gives no warning.
- A dataset that is one declared segment of another, less one row, passes `CopyRule`. That is open, under K32, and has no test of its own.
- DuckDB reads Arrow's durations from Parquet as plain ticks, and widens 16-bit numbers. An exported query cannot see either, and scores them wrongly: 0.000 for 0.304. That is C23, which is open. `test_same_cells.py` has a marked test of the ticks.
- Seen once: `X[, "emp"] == $v` with `v=2` counts the second level, where the written `== 2` is refused.
