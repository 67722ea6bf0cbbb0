# What the differential fuzzer found on the mended engine

Component: accuracy. Status: current.

**The aim was no wrong answer in 100,000 scripts, and it was missed: the last such campaign had 13.** With the six known mechanisms
mended there were 55. [0200](0200-an-oracle-from-outside.md) says what counts as wrong. Every campaign had fresh seeds, and all are listed.

| Commit | Family and first seed | Run | Returned | Predicted | Wrong | `INTERNAL` | Stable ones refused |
|---|---|---|---|---|---|---|---|
| `8cad9da` | scripts 1,100,000 | 20,000 | 16,557 | | 11 | 0 | 0.80% |
| `8cad9da` | scripts 1,200,000 | 100,000 | 83,670 | | 55 | 0 | 0.68% |
| `727d716`, before a rebase | scripts 1,400,000 | 120,000 | 99,416 | | 26 | 0 | 0.87% |
| `5c1b793` | scripts 1,600,000 | 120,000 | 99,069 | | 23 | 0 | 0.83% |
| `e11dffa` | scripts 1,800,000 | 100,000 | 83,058 | | 8 | 0 | 0.82% |
| `02b37dc` | scripts 2,000,000 | 100,000 | 83,046 | | 20 | 0 | 0.81% |
| **`0c50d98`** | **scripts 2,200,000** | **100,000** | 83,001 | | **13** | 0 | **0.84%** |
| `acf157b` | scripts 2,400,000 | 30,000 | 24,684 | | 10 | 0 | 0.91% |
| `8cad9da` | loops 100,000 and 110,000 | 4,000 | 2,904 | | 0 | 0 | 0.11% |
| `5c1b793` | loops 120,000 | 2,000 | 1,575 | 566 | 0 | 0 | 0 |
| **`0c50d98`** | **loops 130,000** | **2,000** | 1,565 | 554 | **0** | 0 | **0.40%** |
| the first with prediction | `loops=predict` 200,000 and 201,000 | 1,300 | 958 | 218 | 1 | 0 | 0.33% |
| `86e4b21`, before a rebase | `loops=predict` 210,000 | 1,500 | 1,175 | 334 | 0 | 0 | 0 |
| `5c1b793` | `loops=predict` 220,000 | 5,000 | 3,942 | 1,525 | 0 | 2 | 0.14% |
| `e11dffa` | `loops=predict` 230,000 | 5,000 | 3,880 | 1,542 | 0 | 4 | 0.27% |
| **`0c50d98`** | **`loops=predict` 240,000** | **5,000** | 3,885 | **1,542** | **0** | 0 | 0.05% |
| `acf157b` | `loops=predict` 250,000 | 1,000 | 789 | 300 | 1 | 0 | 0 |

The 8 was luck and not progress: nothing between it and the 20 explains the difference. The 10 at `acf157b` are a higher rate again, and were not
shrunk or traced. All ten are wrong at `0c50d98` too. Its wrong loop was stepped, not predicted: Barzilai and Borwein's step, run past convergence, came to 0 / 0 in NumPy on one machine and
not on another, and the engine returned a finite result. One machine with eight cores runs 15,000 scripts in 6 to 8 minutes.

## What was mended

These had a stable answer, and the engine returned another.

| Finding | Cause | Now |
|---|---|---|
| `colSums` gave 0 for columns with gaps, but only after another job had summed the complete ones | A computed copy of a dataset had the same name as its stored panel, in which such columns are blank. It took that panel's ranges for its own | They have different names |
| Zero times a column with gaps was 0 | A table of moments skipped zero coefficients on one side | The columns' sums are always read |
| `var(x / 444)` and `(x * 3) - c` on large offsets | The script rounds before it shifts. Tables and views shifted first | Such a column is computed in the rows |
| `t(w * (X - m)) %*% X` under weights of both signs, by 2e-6 | One site's pivot was far off, and moving its table lost digits unseen | The loss is counted |
| The squared difference of two nearly equal amounts, by 7e-9 | It cancelled within a site's limit, and again at the centre | It is taken from the rows |
| A carried score that cancels step by step, or in one huge column | Fusing is more exact than the script | It is not fused, or perturbed runs see the loss |
| `INTERNAL` in a try at prediction | A premise's count shares its call site with the gradient, and its reply stood in for one | The shape is checked |

These had no one answer, and the check did not notice.

| Finding | Now |
|---|---|
| Small eigenvalues and their vectors, when columns are in different units: 9 of the first 66 | The input is disturbed by the last place of its largest cell. Jacobi's method would give those digits, and was not built |
| `scale`, `cor` and `var` of a constant column | One more run takes an aggregate that is only rounding for zero. Plain sums move three times further |
| `sum(X - mean(X))` from a table, and a product within a category that the largest lender lacks | The cancellation is counted |
| Sums that overflow, solvers at the ends of the range, an extreme of -0 | Perturbed runs differ there, or the solver refuses |
| A wrong loop: 2.5e-9 off, with a drift of 3e-12. Two replays drifted by 1e-9 and 3e-9 | A lone run that shows any growth gets two more |

**A wrong guess.** The run with zeros at first covered each line's first seven aggregates. That refused a conjugate gradient on six columns, whose
last residuals are rounding and should be. It now covers each call site's first.

## What is left

Ten of the last 13 have no one answer, and every perturbed run happened to agree with the script's. In three NumPy is steady, and the engine gave the
answer of extended precision instead. Across the later campaigns the kinds are these.

- **A test for equality within a row,** between a rounded value and a literal of 17 digits, or a constant column and its own mean. Noise moves a value
  across a threshold, but seldom onto one. It would need a run that takes nearly equal cells for equal, at the sites, and the gate and approvals would have to know that operator.
- **A result with only two or three possible values,** such as the sign of a singular determinant, `asin(cor(x))`, or a loop that divides by a sum that has come to zero.
- **Products that overflow,** where the order decides between an infinity and NaN, and the script then replaces the NaN.
- **Sums that come out whole or exactly zero** although their terms were rounded.

## What it did not find

While these campaigns passed, readers who aimed at the code found several kinds of wrong predicted loop ([0214](0214-momentum-that-keeps-swinging.md) is one).
The generator writes one fit at a time, on three or four lenders, with no text columns and no partners. No wrong loop here is weak evidence.

**Afterwards.** With the two further runs, one of the example descent's 120 large steps was still off by 1.3e-9, at 53 times the largest drift of three runs. Before them it had been
2.6e-9, at about 220 times. So a long loop that amplifies errors now has a margin of 300. The campaigns above ran before that change, which can only refuse more.
