# Missing cells in the top bin are not high values

Component: library. Status: current.

**Showed.** With a column missing in half of one lender's rows and in five of another's, the median was given, and imputed, as the value at the 75th
percentile. The bounds were right.

**Cause.** Missing cells that some lender may not count join the top bin, and the estimate ranked them there as if they were few.

**Fix.** If the top bin is more than twice its usual size, each lender is asked for one bit: whether it has enough missing cells to count. If one has,
the top bin is taken to hold its usual number of values, and the rest to be missing. A count from that lender would be more exact, but beside the top
bin's it could give away a few rows. The bounds do not rest on the estimate. Also, `means(by=)` no longer lets an infinite value turn the other bins'
means into NaN.

**Test.** `test_missing_cells_that_may_not_be_counted_are_not_ranked_as_high_values` and the test after it, in `test_rough_data.py`.

**Cost.** For such a column, up to a job for each lender and a second search for edges. One more job for `means(by=)`.
