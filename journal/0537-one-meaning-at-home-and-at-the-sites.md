# An expression or a model means the same at home as at the sites

Component: library. Status: current.

Bug W17.

**Showed.** `ltv // 0.1` was 10 at the sites and 9 at home. `N/A` was missing at the sites and the first level at home. `isna(log(debt))` missed the
infinite results. `~a * b` was `not (a * b)`. `impute=None` filled in the mean when scoring.

**Cause.** NumPy's operators and a shorter list of spellings stood in for the engine's. Infinite results became missing only at the top of a column,
and `~` was replaced as text.

**Fix.** `//`, `%` and `**` use the engine's formulas at home, and missing cells have the sites' spellings. Infinite results are missing also where
they are tested, filled or compared. `~` is parsed. A model with nothing to fill a cell or an offset with refuses the row. `bureau.Income` goes by
`Income` in one's own frame only if no other column does, and `int.rate` never by `rate`.

**Test.** `test_an_expression_is_the_same_in_pandas_at_home_and_at_the_sites` and the tests after it, in `test_rough_data.py`.

**Cost.** `~age > 40`, which pandas does not read as a negation either, is now refused. A saved model has one more attribute, `short_names_`; older
files load without it.
