# Fitting where the Hessian would rest on a few rows

Component: library. Status: superseded in part by [6602](6602-newton-with-withheld-blocks.md).

**Problem.** Each level of two text columns may be common while a pair of them is rare. X'WX has a cell for each pair. On `credit_data` some pair is rare at the smallest lender even
with 2 million rows.

| Option | Verdict |
|---|---|
| Centre and scale the columns, so that every row adds to every cell | can pass the gate, but undoing the centring gives the rare cell |
| Pool levels until all pairs pass | changes the model for the sake of the solver |
| Gradients alone, with BFGS at the coordinator | chosen, where a probe finds a rare pair or a site refuses the Hessian |

The coefficients are the same to nine digits. The price is round trips: 53 for all of `credit_data`, where Newton's method took 11 on 100 dense columns. A ridge regression on 400 correlated columns
took 707. Columns that are used exactly as stored are not probed pair by pair, and are left to the gate.

**Standard errors** then come from the blocks of the information matrix that the sites release. A withheld block is completed as if its two columns were unrelated given the others
(Dempster, 1972). They are named `approximate_std_error`, and the tests hold them to 10% of statsmodels'.

**What went wrong.**
- Asking for every pair of blocks apart passed the coordinator's limit on arithmetic at 400 columns. Each column's strip is now asked first, and only a refused one is divided.
- The script stopped with "no convergence" if the last step was over its goal. The accuracy check replays a loop for the same number of iterations under other rounding, and a step of
  about 1e-12 fell on the other side. It now stops only if the iterations ran out.
