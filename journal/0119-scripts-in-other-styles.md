# Scripts in other modellers' styles

Component: planner. Status: current.

**Problem.** The examples and the random scripts were written with the planner in mind. Analysts' scripts will not be.

**Method.** We wrote 75 scripts as different credit modellers might, and about 130 one-line probes. We also called 43
of SystemDS's own scripts out of its jar. Their author had read the planner, but ran none until all 75 were written. Each ran on
26,000 rows at three lenders, against `run --pooled`. Nineteen ran again with 60 to 360 columns, for their round trips only.
`bin/test-modellers` keeps the 75, two more, and seven of SystemDS's.

**At first** 71 of the 75 completed, and all of those were right: the worst error was 3e-13.

| What was wrong | Before | After |
|---|---|---|
| Coordinate descent. `r - c * X[, j]` has no matrix product, so it was not seen to be linear | 121 round trips | 3 |
| Four fits in a `parfor` ran one after another | 52 | 17, of which one is a new closing trip |
| `cov(X[, i], X[, j])` in a loop. Each pair was a sum of its own (planned for 40 columns) | 40 passes | 1 |
| `svd(X)` | `ROW_DATA_RELEASE` | by way of X'X; the left vectors stay at the sites |
| `X %*% inv(A) %*% t(X) %*% y`, and the diagonal of a hat matrix | `ROW_DATA_RELEASE` | taken from the other end |
| `X %*% diag(v)` | m^2 operations a row | m |
| `time`, `mse`, `rmse`, `mae`, `skewness`, `normalize`, `pcaInverse` | `UNSUPPORTED` | built in |

**Why only `parfor`.** A loop waits once all of an iteration's aggregates need earlier ones (`0010`). Inside a `parfor` it now
runs on, to the backlog's limit, so that the machine reaches the next fit. Every sweep then walks thousands of pending
nodes. A plain `for` does not say that this will pay, so five folds in one still take 29 trips.

**Refusals that stay.** Three scripts break rule 5 of `0004` as it is written. A squared hinge as `s * (s > 0)` leaves out only
a few rows in some iteration, and a probit chooses by the sign of its score. The planner could turn the first into `max(s, 0)`,
which passes. We did not: it would hide from the gate a filter that the script did write. The hint now names the other spelling.
(The probit passes since `0162`.)
SystemDS's `glm`, `multiLogReg` and `naiveBayes` each ask for the greatest or least value of some row, which rule 6 forbids. Its
`kmeans`, `gnmf`, `cvlm` and `auc` address or sort rows.

`solve(X, y)` on the rows was built too (`7e5549d`), from X'X and X'y, and taken out again. One of the hostile scripts expects it to be refused,
and the script can ask for the same two aggregates itself. On central values `solve` does find the least squares.

**Against SystemDS.** The pooled run shares our interpreter, so the 75 also ran in SystemDS 3.3.0. It rejected or crashed on some, mostly
for forms that it lacks, such as `solve` with several right sides. Of the other 66 all but three agreed within 1e-12. For two of
those NumPy agrees with us: a gradient written with `colMeans`, and `eigen` of a covariance that is symmetric only up to rounding. In
the third it took a rate of 0.2 out of a list, and never moved the coefficients from zero.

**Left.** A pooled run builds `diag(w)` in full, and had not finished with 26,000 rows after five minutes. `(X %*% V) %*% w` makes
the wide product in every pass, unless it has at most 16 columns and is kept.
