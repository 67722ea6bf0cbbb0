# leave_one_lender_out lost a column named intercept

Component: library. Status: current.

**Found by** an independent model-run review.

**Showed.** The column "intercept" of the coefficients had the constant, and the slope was nowhere.

**Cause.** Both had one key.

**Fix.** The constant is then named "(intercept)".

**Test.** `test_a_column_named_intercept_keeps_its_coefficient`, in `test_wide_books.py`.

**Cost.** None.
