# Descents as people write them

Component: accuracy. Status: current.

**Problem.** Twelve scripts in the manner of textbooks were tried on `credit_data`. They keep the intercept apart, clamp before a logarithm, print a loss in each turn, or score rows that are held out. Each of those made a loop step.

| Spelling | What was built | Round trips, stepped and now |
|---|---|---|
| `X %*% w + b`, with `b = b - step * mean(r)` | The model gets a last column of ones. Errors already had two groups of cells, for a ridge that spares the intercept. A vector may now lack one group | 303, 14 |
| `min(max(p, 1e-12), 1 - 1e-12)` | It is `p` while no score exceeds 16, which the sites confirm already for `log(1 - p)` | 303, 13 |
| `print` of any aggregate of the scores in each turn | The replay lists them, and they are asked in one round | 307, 16 |
| A written loss of other rows | The sites give its gradient and curvature at the last point | 317, 15 |

The second figures of the first two rows are the measured 18 and 17, less four trips of the fault below.

- **A number added to the scores is always read as an intercept.** Reading it both ways needed a second trace. A fixed number now fails the update rule, and is stepped without a try.
- **A held-out loss was first left to the sites' ranges.** A box around 22 coefficients was too wide. The gradient bounds it to 7e-12.
- **An approval does not cover that gradient,** which the script never asks for. There the ranges decide, as before.
- **`log(p + 1e-12)` is not read as a loss.** It differs from one by up to 1e-5 in a row. Printed, it runs ahead. Written in each turn, it is stepped.

**What failed.** A perturbed run has other means, so its losses were not of the traced model, and went to the sites in three further rounds. Each such run now learns its own model.

**Not built.** Several descents in one script, and `table` of predictions, whose checks fail on made-up values.
