# A missing cell is never filled with an invented number

Component: library. Status: current.

Bug W2.

**Showed.** In a cohort too small to divide, a model filled missing scores with 0 where the median was 647, and kept that for every later applicant.

**Cause.** The median of an undivided column is NaN, which `nan_to_num` turned into 0.

**Fix.** If the fit has missing cells and neither the mean nor the median can be had, it raises `TooFewRows` and asks for a number. If it has none, it
completes without a fill, and scoring a row that lacks the cell is an error, at home and at the sites.

**Test.** `test_a_fill_that_cannot_be_learned_is_asked_for` and `test_a_model_without_a_fill_scores_no_missing_cell`, in `test_rough_data.py`.

**Cost.** Such a fit now needs `impute=<a number>`. Scoring at the sites takes one more job for a model without a fill. A model that was saved with an
invented 0 cannot be told from one that was given it, and must be fitted again.
