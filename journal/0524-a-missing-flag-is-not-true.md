# A missing flag is neither true nor false

Component: library. Status: current.

Bug W4.

**Showed.** `where="paid and age > 30"` counted 9,119 rows for 6,797, and the label `"paid or age > 70"` had too many events.

**Cause.** The column went as it stood into `select=`, `&` and `|`, for which NaN is not zero, and so true.

**Fix.** The parser turns whatever is used as a condition into a comparison, at the sites and at home. `not` is moved inwards as far as the flags, so
a filter takes the rows that pandas' nullable booleans or SQL would.

**Test.** `test_a_filter_takes_the_rows_that_pandas_does`, in `test_rough_data.py`.

**Cost.** Nothing. A model that was saved earlier keeps the features that it was fitted on.
