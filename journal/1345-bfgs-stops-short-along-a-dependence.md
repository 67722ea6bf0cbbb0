# BFGS stopped short along a dependence

Component: library. Status: current.

Found by a tester of the clients. Beside [1230](1230-a-dependence-across-a-withheld-block.md).

**Showed.** A penalized fit without a Hessian, on an amount with a deviation of 2,000 and 1.002 times that amount, returned their two coefficients exchanged.
Each was off by 2e-3, and `estimated_error` was 8e-15.

**Cause.** The loop ends at a short step. Along the dependence only the penalty gives curvature, but BFGS still held its first guess, 1e10 times as large.
Every perturbed run stopped alike.

**Fix.** After the loop `glm.dml` estimates the error that is left, by conjugate gradients on the true curvature, and prints it. The client raises
`NumericallyUnstable` if it exceeds the tolerance. The estimate is one irregular combination of the errors, and is no bound.
With a Hessian the same fits were already refused, since rounding alone moves their optimum too far.

Two ways to correct the coefficients failed. As part of the output, a solve for the last gradient made the accuracy check refuse sound fits, whose gradient is
only rounding. Even to branch on it made them ten times slower.

**Also.** Along such a dependence a ridge's approximate variance was the difference of two huge numbers, and could be negative. It is now a sum of squares.

**Tests.** `test_a_fit_without_a_hessian_does_not_stop_short_along_a_dependence` and `test_approximate_errors_along_a_dependence_are_those_of_the_single_column`,
in `test_hard_fits.py`.

**Cost.** More round trips for each fit without a Hessian, unless its only penalty is L1: 5 or 6 more than 33 and 39, on four columns.
