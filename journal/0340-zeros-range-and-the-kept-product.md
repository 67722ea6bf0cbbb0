# Signs of zero, range, and cells that a huge column hid

Component: accuracy. Status: current.

**Problem.** [0216](0216-terms-that-were-regrouped.md) left one class of wrong answer and suspected two more. A new reading of the language, the planner,
the scan, the kernels and the masked products led to about 280 scripts, each run under four plans against NumPy. These were wrong:

| Shortcut | Script | Error | Remedy |
|---|---|---|---|
| `MoveWeights` in a score | `1 / ((X * y) %*% w) > 0` | 0.41 | zero is added to the moved score |
| A repeated column | `X / ((-y) %*% matrix(1, 1, k)) > 0` | 4.1e-3 | the same |
| `FuseProducts` | `1 / (-(K %*% a) - K %*% b) > 0`, with rows of zeros | 5.8 | a step that divides by a fused score stays as written |
| A constant matrix's sum, and a view of `0 - (-x)` | a division by their zeros | 1.0, 0.46 | a sum starts from zero; that view is not literal |
| `MoveWeights` across a product | `t(X * 1e30 * c) %*% r`, where `c * r` underflows | 1.0 | a result that is outside the safe range, or all zeros, is asked again as written |
| `HoistGram` | two weights whose product underflows in every row, also beside a partner's huge one | 1.0 | a table of nothing but zeros is not believed |
| `HoistGram` across sites | `t(X) %*% (s + 1e12 - 1e12)`; a scale of 1e-322 that is undone | 8.7e-7, 1.2e-2 | such steps are refused |
| A scale folded into a sum of computed cells | cells that overflow once scaled, under tiny weights | finite, where the script is not | the certificate leaves the cell in doubt |
| `KeptProduct` | two columns that nearly agree, beside a third that is 1e9 times larger | 2.3e-10 in one cell, at one site of 40,000 rows | cancellation is also judged with the columns standardized |

The last was shown only by a test of one site. The scripts that aimed at it on a cluster all came out right.

3,900 random scripts of weights, masks, scores and signed zeros then found nothing. The first 900 of them gave 3 wrong answers on the engine as it had been.

**What the reading missed.** The differential fuzzer found `t(V / b) %*% (V / b)` off by 0.33, where some rows are huge. The table withheld its cells, as it should.
But its fallback, a product at the sites, multiplied by the same weight `1 / b / b`, which had underflowed. A `Patch` whose weight has several factors now has
a premise that its columns are not huge. A site could have told from its statistics, but its refusal would show that some one row is large.

## Options

The losers were rejected by argument, and not built.

- **Track the sign of a fused zero exactly.** `s = 0 * y; s = s - X %*% d` is -0 on an empty row with a negative label, but +0 where two steps cancel. No one
  product gives both, so the usual carried score would not have fused. Few scripts divide by a score, so `ZeroSigns` finds those instead.
- **A premise on the other side of a moved weight.** It changes in every iteration, so each would ask a count. The result shows the same for nothing,
  unless the script's own product underflows.
- **A premise on a weight's factors across sites.** Its count cannot run on a cohort that spans two sites, and on all the rows a gap outside the cohort would refuse a sound script.
- **Distrust a table whose total weight is zero.** Balanced labels of 1 and -1 have such a table, and across sites it has no fallback.
- **Judge each cell of a kept product.** Among 400 cells at 14 sites one cancels by chance too often, and each time costs a pass.

**A wrong guess.** 0216 rejected adding zero to a moved score, for fear that the gate would no longer see the weight. The gate looks at every multiplication
in a recipe, so it does.

**Found sound:** pivots in panels and tables, folded shifts, derived tables, the kernels' padding, `SeparateSites`, speculation, and the keys of the caches.
What was left is mended in [1094](1094-columns-that-their-means-hide.md).
