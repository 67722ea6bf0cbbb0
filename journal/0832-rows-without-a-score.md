# Rows that infinities leave without a score

Component: library. Status: current.

A sibling of bugs W9 and W17.

**Showed.** On rows where one column was +inf and another -inf, `predict` raised an error, while `score` counted them as wrong and `log_likelihood`
gave NaN.

**Cause.** The score was NaN, which fails a comparison in silence.

**Fix.** `score` and `evaluate` probe for a missing score in the job that checks the label. A log-likelihood that is not finite names the infinite column.

**Test.** `test_no_measure_passes_over_rows_that_infinities_leave_without_a_score`, in `test_rough_data.py`. The two tests after it load a model that
an earlier client saved.

**Cost.** One more job for `evaluate` of a regression.
