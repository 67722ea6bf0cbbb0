# A ridge's approximate standard errors

Component: library. Status: current.

Of the class of W16.

**Showed.** Where the sites withheld part of the Hessian, `Ridge(alpha=1e4)` gave approximate errors 45% above the exact ones, even if nothing was
in fact withheld.

**Cause.** The exact errors are those of the penalized estimate. The approximate ones came from the inverse Hessian.

**Fix.** `glm.dml` also writes the penalty's part of the information, and the client takes its share out.

**Test.** `test_a_ridges_approximate_errors_are_those_of_the_penalized_estimate` in `test_odd_calls.py`.

**Cost.** Nothing is asked of the sites.
