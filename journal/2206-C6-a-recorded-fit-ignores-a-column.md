# C6: A recorded fit, run after an append, held a coefficient at 0

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** Every `term` was 36 in the fit. After loans of 60 months were appended, the recorded job gave it 0, where statsmodels has 0.056.

**Cause.** `prepare` marks a constant column, and the fit is given zeros for it, which no sum rounds. The mark was believed on other rows.

**Fix.** `glm`, `ridge` and `pca` check that a marked column still has no variance. Subtracting the constant was not chosen: a column that is constant but for rounding would leave noise, which the fit would scale up.
`glm` also checks a text label again, since a new row with no class or a third one counted as a non-event.

**Cost.** One round trip in a fit that has such a column, and one for a text label.

**Test.** `test_a_recorded_fit_takes_a_column_that_has_begun_to_vary`.
