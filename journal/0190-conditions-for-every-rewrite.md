# A condition for every rewrite

Component: accuracy. Status: current.

**Problem.** Four scripts got wrong answers from rewrites that are identities of real numbers: a NaN spread through 0/1 indicators,
a scale moved outside squares that underflow, `Inf - Inf` fused away, and a shift folded into weights. The accuracy check saw none
of them, since its perturbed runs go through the same rewrites. [`docs/rewrites.md`](../docs/rewrites.md) is the outcome.

**Reading the rest found more**, each now a script in `rewrites.dml`:

- `1 - y` was computed as `-(y - 1)`, which is -0 where y is 1. So `y / (1 - y)` was -Inf.
- `(t - 1700000030) - 0.3` merged its shifts, and their rounded sum was wrong by 1e-7 in every row.
- Column sums and gradients folded a cohort's shift as scores did.
- `t(X / a) %*% (X / a)` made the weight `1 / a / a`, which underflows beside a sentinel, and such rows vanished.
- A pivot of 1e6 rounded a group's cells of 1e-12 away. The table's cell was then whole, and so was taken as exact.
- The product of 300 balanced pivots underflowed in `det`.

**The choices.**

| Question | Options | Chosen, and why |
|---|---|---|
| One guard for all? | A premise that every operand is in the safe range | Only for `FuseProducts` and `MoveWeights`. For tables it would take a pass over each computed column, and one NaN in an unused column would cost a job its X'X. A table shows its own range, for nothing |
| Who notices an underflowed table? | The site withholds faint cells, or the centre distrusts them | The centre. Withholding would tell whether any one row is large |
| Groups | Always select instead of multiplying; wait and look; a second aggregate that is asked only if the first is not finite | The last. Selecting cannot span a lender's codes and a partner's values, and waiting would cost a loop over columns a round trip each |
| A folded shift | Statistics of the cohort; a check of each row | Each row. `mean(tanh((X - s) %*% w))` is wrong with no cohort at all if half the rows lie near s. Rows that fail are computed again, so no statistic has to be right |
| A rounded shift | An offset beside each view's shift and scale; computing such views step by step | Step by step. `(X - min) / range * 2 - 1` loses its place in the stack, but the gate's evidence stays as it is |

These were settled by argument: the alternatives were not built.

**Wrong guesses.** I took `colSums(X * c)` as `t(c) %*% X` to need no premise. That holds for one bare weight, and not for two, or
for a constant after it. I also nearly made `(X + 2^53) - 2^53` a view that is merely not computed as one. The gate trusts a view not
to be a mask, and rounding makes a mask of that one, so it stays no view at all.

My first premise for fused products counted all of a site's rows, also for a script that had removed most of them. The promise checker
objected that such a job released a count of rows that were not its own. It now counts the cohort, so complete cases of a dataset with gaps still fuse.

**No rewrite was deleted.** `MoveWeights` was the candidate, since the benchmark does without it. Its guard came to one premise.
