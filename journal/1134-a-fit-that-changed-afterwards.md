# A fit that changed afterwards

Component: library. Status: current.

**Showed.** After `model.fit` was called again, an earlier scorecard scored with the new coefficients and its old base. After `set_params(link=...)`
a fitted `GLM` put its old coefficients through the new link. A model fitted on "bad" and "good" had an AUC of 0.26 on a label of "good" and "late".
A model whose edges were a `range` could not be saved.

**Cause.** The scorecard held the model itself, and scoring read the parameters. Each label chose its own event, by alphabetical order.

**Fix.** A scorecard keeps a copy. A `GLM` keeps `family_` and `link_`. A label in which one of the model's classes has the other role is refused,
with the condition to give in its place.

**Tests.** In `test_odd_calls.py`, from `test_a_label_whose_event_is_the_other_class_is_refused` to
`test_a_model_is_saved_whatever_its_edges_were_given_as`.

**Cost.** A saved `GLM` has two more fields, and files without them load as before. A fit that is refused for its arguments now leaves the model unfitted.
