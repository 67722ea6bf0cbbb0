# C9: One new level ended the validation of every earlier model

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** After the lenders published a new `channel`, a saved model could not be validated, even on a year without it.

**Cause.** The client wanted the same list of levels, although the library knows them by lasting ids.

**Fix.** It refuses only a changed kind or a level that is gone, and names it. Lifting the check alone would have given two wrong answers:

- At home, a new level of a column that had `(other)` counts as that. The sites would have put it in no bin. They now do as at home, and for that the encoding lists the levels that the fit knew and did not see. A model that tests for `(other)` in an expression is refused.
- `psi` with `actual_dataset` compares two datasets code by code. Those two must still have the same levels.

**Cost.** None that was seen.

**Tests.** The last two of `test_lasting_models.py`.
