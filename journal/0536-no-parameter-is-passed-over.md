# An estimator uses each parameter or refuses it

Component: library. Status: current.

Bug W16.

**Showed.** `LogisticRegression(penalty="l2", l1_ratio=0.9)` fitted an elastic net.

**Cause.** The ratio was used whatever the penalty. Other parameters were accepted and not used.

**Fix.** A ratio that contradicts the penalty is a `ValueError`. So are `C` without a penalty, `power` outside the Tweedie family, a label for a
`PCA`, `monotonic` without weights of evidence, edges for a column that is not binned, and a switch that is not true or false. `min_frequency` now
also pools levels under `encoding="woe"`. A scorecard lists the points of an offset, which it used to leave out of its table and breakdown. `Ridge`
has the same standard errors with a weight of 1 as without.

**Test.** `test_a_parameter_that_would_be_passed_over_is_refused` and the tests after it, in `test_rough_data.py`.

**Cost.** A grid of parameters must not pair `l1_ratio` with other penalties.
