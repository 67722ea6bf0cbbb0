# Scripts written blind

Component: planner. Status: current.

**Problem.** The author of the scripts in `0119` had read the planner, and they ran at three large lenders.

**Method.** 82 scripts were written from the project's specification and `0001` to `0005` alone. Most were logistic regressions. They
ran on 200,000 rows of 16 features at 17 sites, against `run --pooled`. The smallest lender had 2,000 rows and 219 defaults.
After reading the code we wrote 35 more, and 13 calls of SystemDS's own scripts.

| The 82 | At `57864e6` | Now |
|---|---|---|
| completed, the worst within 3e-13 | 70 | 77 |
| refused, though no rule demands it (`0162`) | 7 | 0 |
| refused by a rule | 5 | 5 |

Two of the completed had no reference, since a pooled run then built `diag(w)` in full. Every descent of a fixed step took one round trip
an iteration. Some of those trips were twenty times too dear (`0163`). What found something is in `bin/test-modellers`.

Once Huber's weights passed, their twelve iterations took 25 round trips. The planner asked for a table of moments each time, the gate
withheld it, and the sum was then asked for plainly. A line whose table fell short now goes to the sites at once: 15 round trips.

**Refusals that stay.**

| Script | Rule |
|---|---|
| the means of the defaulters, with a category that has under 50 of them at a lender; defaults by bins of the score | 3 |
| counting missing cells, when a lender lacks about 20 in a column | 3 |
| the kurtosis of incomes | 4 |
| a squared hinge as a mask, which leaves out a few rows | 5 |
| scaling by minimum and maximum, among the later scripts | 6 |

**`glm` and `multiLogReg` stay refused.** Both divide their first trust radius by the greatest norm of a row. That is one borrower's
value, and rule 6 forbids it. Another radius takes another path, and they stop at a tolerance of 1e-6, so a result computed without it
would not be theirs to nine digits. With a root mean square in that one place, `glm` completes as a logit with each kind of
intercept and as a Poisson model, and `multiLogReg` without an intercept. The refusal's hint now says so. Three calls still failed. The probit
of `glm` mixes the label into its choice by sign. `multiLogReg` with an intercept was refused for a filter in its
loss. We take that to be a column of shifted scores that is zero in all rows but one, and did not confirm it.

**Left.** `qr`, `lu`, `sample`, `imputeByMean`, `logSumExp` and `lmPredictStats` are `UNSUPPORTED`. A descent that printed a deviation and
an accuracy every fifth iteration started again with the full twin, and took 50 round trips for 30 iterations.
