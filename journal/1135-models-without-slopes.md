# Models without slopes, and columns with one value

Component: library. Status: current.

**Showed.** A strong L1 penalty, as at the end of a grid, leaves no slope. On a balanced label `score` was then 0.0, where `predict` is right half of
the time. `validate` raised `TooFewRows`, though the AUC is 0.5. And a column that was 0.1 in every row made any fit, and all correlations, fail as
`NumericallyUnstable`.

**Cause.** A prediction of exactly 0.5 counted as wrong for both classes. Probes find a tie only at a round number. The mean of a column of 0.1 is
rounded, so the centred column is noise.

**Fix.** Even odds predict the first class, as at home. A model without slopes tells the validation that its scores are tied. A fit is given zeros for
a column whose deviation is under 1e-14 of its mean, which the scripts already took for constant. If correlations are unstable, they are asked again
without the columns whose extremes are equal.

**Tests.** In `test_odd_calls.py`, from `test_even_odds_count_as_a_prediction_of_the_first_class` to
`test_a_constant_that_sums_would_round_is_a_column_like_any_other_constant`.

**Cost.** One more job for a fit with a column whose variance is under 1e-12. A saved model has a field `constant` for each numeric column: earlier
files load, but an earlier client cannot load the new ones.
