# Correlations with infinities

Component: library. Status: current.

A sibling of bug W9.

**Showed.** `correlation` was NaN for a column with stored infinities, where pandas skips those rows.

**Cause.** Only missing cells were left out.

**Fix.** Infinities count as missing. If a lender has some, but too few to count, the answer is withheld, as it is for a few missing cells.

**Test.** `test_a_correlation_skips_infinities_as_pandas_does`, in `test_rough_data.py`.

**Cost.** One more probe for each column, in a job that was already sent.
