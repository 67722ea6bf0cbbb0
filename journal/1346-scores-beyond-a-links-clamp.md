# Scores beyond a link's clamp

Component: library. Status: current.

A tester of the clients suspected it from reading `glm.dml`.

**Showed.** A probit or cloglog fit missed its optimum, with no error, if a row with the unlikely label had a score beyond 15 or 6.

**Cause.** Scores are clamped there, so that no probability underflows. Such a row then pulled only as hard as one at the clamp.

**Fix.** `beyondClamp` adds the rest of its loss and of its residual. Cloglog's steps also take its curvature, without which they swing.
The standard errors still come from the expected information.

**Test.** `test_a_row_far_on_the_wrong_side_pulls_with_its_whole_score`, in `test_hard_fits.py`.

**Cost.** More arithmetic for each row under these two links, and at most one more round trip for cloglog.
