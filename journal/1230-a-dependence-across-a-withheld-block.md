# A dependence across a withheld block

Component: library. Status: current.

What [0760](0760-fits-without-a-hessian.md) left open.

**Showed.** Two levels had only a few rows in common, and a third column followed from them. A fit without a penalty returned one of its many
solutions, with no error.

**Cause.** BFGS never moves in a direction without curvature, and the released blocks of the information matrix did not show one.

**Fix.** `glm.dml` descends the information's quadratic form from an irregular start, by conjugate gradients that the BFGS estimate guides. That
reaches zero only if the solution is unique. Each step asks for one vector, as a gradient does. If a site refuses one, the search starts again under
weights with which no row outweighs the rest. Unless a search reaches zero, the client raises `NumericallyUnstable`.

The verdict is printed. As an output it made the accuracy check refuse sound fits, since the search takes another path under other rounding.

**Tests.** `test_columns_that_depend_on_each_other_across_a_withheld_block_are_refused` and
`test_a_row_that_outweighs_the_rest_neither_hides_nor_feigns_a_dependence`, in `test_odd_calls.py`.

**Cost.** Only where a cell is withheld between two features that no penalty holds: 7 to 30 more round trips on fits of 8 to 34 features, which is a
tenth to a third more, and two thirds more with a partner's label. A fit with an L1 penalty is not searched, and like scikit-learn's gives one solution where there are several.
