# Cliffs beside the stacked scan

Component: planner. Status: current.

**Problem.** Every spelling of logistic descent in `0164` took one round trip an iteration. That hid what each trip cost. A site
stacks only products with a dataset's own columns. Any other wide operand is built for each job and each tile, and then
copied into a panel twice.

**Measured.** Processor milliseconds for one job's iteration, at a lender of 48,000 rows by 360 columns. Eight jobs ran 20
iterations together, after the same as a warm-up. One run each, on a crowded machine. Before is `57864e6`.

| The script has | Before | After | By |
|---|---|---|---|
| the plain form, timed first and last | 8.2, 7.1 | 8.3, 7.6 | |
| `colSums(X * r)` for the gradient | 166 | 7.1 | `MoveWeights` |
| labels in the design, `Z = X * (2 * y - 1)` | 140 | 7.7 | `MoveWeights` |
| weights in the design, `t(X * c) %*% r` | 152 | 6.9 | `MoveWeights` |
| `rowSums(X * w)` for the score | 52 | 8.1 | it becomes a product as the script runs |
| `X * (m %*% matrix(1, 1, k))` | 236 | 6.9 | the repeated column is taken for the column |
| the same in an `ifelse`, and for the residual | 261, 206 | 5.9, 7.1 | the same |
| five computed columns, and `exp(-X %*% w)` | 90 | 14 | `ScaleEachPart` |
| a sigmoid by `tanh`, and by `^ -1` | 8.3, 9.2 | 8.4, 8.8 | vectorized, to no gain that shows |

The row with computed columns was the surprise. Sites already split such a design, but the minus binds tighter than `%*%`. So it
was the negated whole that they built.

**A rewrite must not cause a refusal.** The gate judges each side of a product as well as its terms. Huber's weights are 1 in all but
a few rows, so they may multiply X, but may not be a side. If a reshaped aggregate is refused, the script starts again with its
operands as written (`Caution.KEEP_OPERANDS`). Asking again for that aggregate alone would be cheaper, but a twin that runs
at the smallest sites might not meet the refusal. Only aggregates that change with the model are reshaped.

**One difference in value.** If a weight is infinite, `(X * c) %*% w` is usually NaN, and `(X %*% w) * c` infinite.
(That gave a wrong answer. Since `0182` a weight with a pole in its recipe stays inside that product.)

**Left**, measured before the last two changes.

| | |
|---|---|
| every column winsorized | 190 |
| `replace` or `ifelse` for missing cells, though the data have none | 220, 175 |
| columns standardized one by one in a loop, X'X included | 125 |
| a projection to 30 columns, too wide to keep | 43 |

A site knows which columns lack no cell, and could read those in place. Jobs that transform X alike could share the tile.
In the loop, each column is a dividend of its own, and so is read out to be judged as a possible filter.
