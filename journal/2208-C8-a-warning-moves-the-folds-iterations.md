# C8: A cross-validation that warned gave wrong `n_iter_`

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** With a column that was left out, the folds reported 1, 1 and 5 iterations for 5, 5 and 5. Their remaining errors missed `estimated_error`.

**Cause.** The client read printed lines by position, and warnings are printed first.

**Fix.** Each line names its fold, and is read by that name. They stay printed, since other rounding changes them and an output would fail the accuracy check. It cost nothing.

**Test.** `test_a_warning_moves_no_folds_iterations`.
