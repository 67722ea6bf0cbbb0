# Estimators that pass the accuracy check

Component: library. Status: current.

**Problem.** An analyst who calls `Ridge().fit(...)` did not write the script, and cannot mend it when the accuracy check
refuses it. Real columns are badly scaled: a timestamp near 1.7e9 sits beside a daily rate near 2e-4.

**Measured** on two sites with 8,000 rows and 21 such columns. The figure is the job's estimated error, and more than
1e-9 is a refusal.

| | Textbook script, on raw columns | The estimator's script |
|---|---|---|
| Least squares | 6.0e-6, refused | 1.3e-14 |
| Ridge, penalty 1 | 1.4e-10 | 1.6e-14 |
| Logistic with standard errors, no penalty | 1.7e-6, refused | 1.1e-14 |
| The same, penalty 1 | 1.0e-11 | 1.6e-14 |
| All 21 principal components | 2.9e-4, refused | 2.3e-12, of standardized columns |

The textbook scripts also penalize the intercept, so the penalized rows do not compare the same model.

**Decisions.**

- *Standardize to solve, and keep the model.* The penalty is divided by each column's variance, so the answer is
  scikit-learn's for the same `alpha` or `C`. Penalizing the standardized coefficients would be another model under the
  same name. PCA has no such trick, so it standardizes by default, and says so.
- *Newton's method, to a step of 1e-7.* The next error is about the square of that. It took 5 to 11 iterations, and 5
  round trips more than that. Steps are halved only while they are longer than 1e-3: nearer the optimum, rounding would
  decide whether the loss had fallen.
- *Estimates and standard errors are one output.* Written apart, the standard errors of an exact fit are all rounding,
  and the job was refused with a drift of 3.0. The price is that the promise covers the table's norm, and not each small
  cell. The tests compare cell by cell with statsmodels, to 1e-9.
- *Names become slices.* The client replaces the script's two `read` lines with `cbind` and `removeEmpty`. A selection
  matrix as an argument would keep the text fixed, but zero times NaN is NaN, so a missing value in a column that nobody
  chose would spoil the fit. That was not built.

**A wrong guess.** The first scripts balanced the Hessian before inverting it, for fear that a large penalty would look
like a singularity. `solve` already does that. Without it, a column whose spread is 1e-15 still gave 4.5e-15.

**Packaging.** `pip install --no-index` of a one-file setuptools project failed on this Python, both with build isolation
(it must fetch setuptools) and without (setuptools 65.5, and no `wheel`). A bank's desktop is often no better off. So the
client has a backend of 60 lines that needs only the standard library. It has no editable installs.
