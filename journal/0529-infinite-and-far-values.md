# Infinite and far values stay in their bins

Component: library. Status: current.

Bug W9.

**Showed.** A histogram of a column with -inf held 14,061 of 20,000 rows, and `woe` and `validate` lost the same rows. With +inf, or a code of
999999999999, the median was given as 1e14 or 4e9.

**Cause.** The lowest bin tested `x > -Inf`. The search for edges shrinks its window tenfold at each of eight levels, and spent them all on the way
down from the far value. A quantile in an open-ended bin was then given as that bin's edge.

**Fix.** A stored infinity is a value, as in pandas: the lowest bin holds -inf, a mean may be infinite, and the counts of each division are checked
against their total. A level is not counted while the window still spans a power of ten. A quantile is interpolated only over the part of its bin
where the probes found rows, and in an open-ended bin its value is NaN, beside its bounds. An estimator that would take an infinite cell as a number
says so, and says what to pass.

**Test.** `test_bins_hold_every_row`, `test_quantiles_are_near_those_of_pandas_or_are_not_given` and `test_a_score_with_infinities_is_validated`, in
`test_rough_data.py`.

**Cost.** A column with far values takes up to 20 more jobs. The extreme quantiles, and the quartiles of a cohort too small to divide, now have bounds
and no value.
