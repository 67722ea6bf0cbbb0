# Two flaws of a fit without a Hessian

Component: library. Status: current.

**Showed.** Exactly collinear columns got one of their many solutions, where a fit with a Hessian is refused. And a label near 1e6 left the slopes off
by 2e-8.

**Cause.** BFGS never solves with the true curvature, so it meets no singular system. It stops when a step is small beside the largest coefficient,
which was the intercept.

**Fix.** The client looks for a singular set of columns among the blocks of the information matrix that the sites released, and raises
`NumericallyUnstable`. A dependence that spans a withheld block is found [in another way](1230-a-dependence-across-a-withheld-block.md). For least squares, `glm.dml` takes the label's mean out first. Also,
`examples/logistic-irls.dml` no longer prints that it has converged whatever happened.

**Test.** The two tests named `test_a_fit_without_a_hessian_...`, in `test_rough_data.py`.

**Cost.** A few more iterations for such a label.
