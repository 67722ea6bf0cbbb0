# Columns that were taken for constant

Component: library. Status: current.

**Showed.** A column near 1e-200, or `1e7 + k * 1e-8`, got a coefficient of 0 and no share of a principal component. The first had a correlation of
infinity. And a column that was 0.1 or missing still made a fit with `missing_indicator=True` fail.

**Cause.** The first column's variance underflows. The second's deviation is under 1e-14 of its mean, which
[1135](1135-models-without-slopes.md) took for rounding. The indicator's variance was added to that of its column.

**Fix.** A column with a tiny variance is also asked for its mean size, and for its variance once the mean is taken off. Values under 1e-140 are
refused, with the expression that scales them. So is a column (since [1324](1324-three-faults-of-the-estimators.md) with gaps too) whose deviation is between 1e-15 and 1e-14 of its mean. Less than that is a
few units in the last place, as in shares that add up to 1, and counts as constant. An infinite correlation is refused.

**Tests.** In `test_odd_calls.py`, from `test_a_column_that_varies_is_not_taken_for_a_constant` to
`test_a_constant_with_gaps_leaves_only_their_indicator`.

**Cost.** No more jobs. A penalized fit with such a column is refused too, though 0 was near its coefficient.
