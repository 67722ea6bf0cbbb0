# A total beside its parts

Component: library. Status: current.

**Showed.** `Ridge()` and `LogisticRegression()` refused principal, interest and their sum, which scikit-learn fits.

**Cause.** The standard errors were suspected, but the coefficients drift too. On columns of amounts the default penalty is about 1e-10 of the data's curvature, and along the dependence it is
all there is. The rounding of a gradient moves the optimum by that much more.

| Option | Exact total | Total rounded to dollars | To cents |
|---|---|---|---|
| Add a strong penalty on what an L2 optimum is known to lack | fitted, but no standard errors for the three | refused, drift 2e-9 | refused, drift 1e-7 |
| Replace the column by what is left of it, at the sites | fitted, with standard errors | fitted, claims 4e-12 | a logit claims 7e-10; a ridge is refused at 3e-9 |

The second was chosen. It is only a change of basis, so the model is the same. The small column is summed by itself, and keeps its digits. If it is under 1e-9 of a spread in every row, it is taken for zero, and
the penalty alone decides. That ignores differences in the tenth digit, on which the stored doubles' own optimum would depend. If a site refuses the small column, since it rests on a few rows, nothing is replaced.

`ridge.dml` is unchanged. Where it is refused as unstable, the client runs `glm.dml`, which cannot mix a partner's columns with the lenders'.

**L1** does not survive a change of basis. Where the free coefficients' columns depend on each other, the solver goes along the dependence until one of them is zero.

**What failed.**
- Telling an exact dependence by the gradient along it. The accuracy check's amplified runs crossed any threshold that was sharp enough to see one wrong cent.
- Choosing the column by the pivots of a Cholesky factor, as R's order of columns would. That picks the last, which may be the intercept or a small fee, and leaves the others nearly dependent. The greatest variance inflation does not.
- For L1, a damping of 1e-12 on the singular system. The result was right, but its ranges were so wide that the job was refused.
- For least squares, the planner read the small column's sums off X'X, and the descent never ended. A `replace` that changes no cell keeps it from that.

**Tests.** `test_a_penalized_model_takes_a_total_beside_its_parts` and `test_a_lasso_takes_a_total_beside_its_parts`, in `test_hard_fits.py`.
