# Quantiles in a bin that one lender's few rows keep whole

Component: library. Status: current.

Siblings of bugs W2 and W9.

**Showed.** Where a small lender had low values and five missing cells, the median of a column was given, and imputed, as -3.85 for -0.71. Where it had
five balances above 0 and a large lender had thousands, all three quartiles were 0, for 0, 7.4 and 24. A 0/1 column with gaps had a median of 1 for 0.
The bounds were right each time.

**Cause.** [0761](0761-missing-cells-in-the-top-bin.md) took whatever swelled the top bin for missing cells. And a bin with a mode was taken to hold
little else, because some lender had few other rows in it.

**Fix.** Neither is guessed now. Each lender counts the missing cells of such a bin if both they and the rest are enough, and divides the bin further by
itself if a quantile lies in it. The estimate is read from all the lenders' pieces. The pieces lie within the bin, so at each lender any two counts
still differ by no rows or by enough. The bounds are unchanged.

**Test.** `test_quantiles_hold_where_the_lenders_values_differ` and the test after it, in `test_rough_data.py`.

**Cost.** For such a column, from two to about twenty more small jobs for each lender.
