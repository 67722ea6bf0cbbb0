# Learn each column's tail while guessing

Component: accuracy. Status: current.

**Problem.** On standardized `lending_club`, a pass of `1520` gained only half a digit. A rare category's rows lie up to 75 deviations out,
where the sigmoid is flat, so Gaussian rows have the wrong curvature in that column. Means and covariances cannot show that.

| NumPy, passes / gradients to 1e-10 | Step 0.05 | Step 0.5 | Heavy ball, 0.9 |
|---|---|---|---|
| Gaussian rows | 9 / 63 | 20 / 145 | 18 / 244 |
| A mixture of two scales | 9 / 60 | 19 / 143 | 18 / 247 |
| Made-up rows that are far out in one column | 9 / 59 | 19 / 148 | 17 / 224 |
| Learn a diagonal correction of the covariance | 9 / 64 | 18 / 143 | 17 / 248 |
| Regress each cell on sigmoids of its own coefficient | 9 / 60 | 16 / 130 | 16 / 228 |
| **On sigmoids of its column's covariance with the score** | 8 / 54 | 12 / 108 | 13 / 212 |

We had expected the mixture to help most. It cannot, since each column is wrong in its own way. The last design is what a category's rows
really add. The interpolant already turns the gradients into independent surprises, so each column is a ridge regression with seven unknowns.

## What failed

- Fitting every column cost the generated data 7% more gradients, by following noise. Columns that miss by under 1% are now left alone.
- With 20 of 60,000 rows made 20 times too large in every column, the fits made the guess unstable, and it gave up. Without them it took 19 / 258.
  A fit is now kept only if it explains half of its column's misses, which gives 20 / 264. At 60 times, the guess gave up with or without fits.

| Java, to 1e-10 | Step 0.05 | Step 0.5 | Nesterov, 0.7 | Heavy ball, 0.9 |
|---|---|---|---|---|
| `lending_club`, without fits | 9 / 59 | 19 / 148 | 13 / 112 | 18 / 233 |
| `lending_club` | 8 / 50 | 15 / 117 | 11 / 92 | 14 / 199 |
| `credit_data` | 8 / 61 | 10 / 91 | | 9 / 167 |

Withholding the covariances that rest on fewer than 50 rows added up to 3 passes.
