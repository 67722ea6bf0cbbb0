# One rule for the cells of a sum

Component: disclosure. Status: current.

**The problem.** Under the default policy, one to four plain calls gave borrowers' amounts to the cent (LK1 to LK3, LK6, LK7, X17). Centring, a product, a spline or a residual hid the few rows from the gate.
Each earlier leak had its own detector, which looked at one form of expression: `RarePair`, `ClampedTails`, `mixesRarePair`.

## The rule

`SumFactors` splits each column of a sum into classes of rows, and notes which meet. `CellCounts` counts every two in the shared scan, as bitmaps, by part and batch. Each cell needs no rows or 50, and no amount may be one value in all but a few of them.
`CellRule` caches the thin pairs with the version, so a later sum with those classes only looks them up. An approved script's wide sums are counted with all the stored columns, so the burst takes one pass for each cohort.

The rule alone would refuse many honest fits. `groups(X, "fits", 0, y)` runs the same code over a design, and names the columns that fail beside the label and the earlier ones. The library repairs the fit from that.
A refusal that names one cell was the other option. It would take a round trip for each thin cell, and put names from the data into a refusal.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Two jobs' edges | An edge needs 50 of the other class's rows in both its halves, as `Edge` already asks of a label | Making every ancestor a class. One thin tail, far out, would then have cost a column all its edges |
| A cell's commonest value | One more bitmap halves each amount's values by a hash. Only cells in which a half or the zeros leave under 50 rows are read exactly | Keeping the first 99 values of every cell, in every thread |
| An approved script's filter | Cells are counted inside it | Counting outside it too, which nobody can ask for without a second approval |
| An approved script's label | Its counts are exempt, since the site cannot tell it from a feature | |
| Weights | They meet each feature, and are no third factor | Three factors, under which no weighted one-hot model could be fitted |

## Wrong guesses

- A test of a score first counted as every pair beneath it, which refused an honest approved script. Its sum has only the rows on one side.
- `r > lo & r <= hi` was split as two factors when `r` was a ratio, which made a cell of its one missing row.
- A declared outcome was exempt under a weight too. The fit then sums that weight over a bin's few events.
- An independent test found four more gaps within half an hour: [LK20](9310-LK20-a-validation-sums-a-thin-cell.md), [LK21](9311-LK21-two-values-are-a-flag.md), [LK22](9312-LK22-a-product-lacks-the-gaps.md) and [LK23](9313-LK23-a-level-is-pooled-in-two-ways.md).

## Measured

The columns that the burst's 200 jobs keep, on the tape of 2.1 million rows with seed 1, as the benchmark's screen works them out:

| Jobs | Mean before | Mean after | Fewest after |
|---|---|---|---|
| 80 ridges | 315 | 297 | 263 |
| 40 PCAs | 281 | 281 | 247 |
| 80 logits | 318 | 286 | 152 |

Only the small burst of `test_tape_burst.py` was run against sites. The whole burst was neither run nor timed, so the cost of the extra pass for each cohort is not known.

[`test_cells.py`](../verification/tests/privacy/test_cells.py) writes each call's sums as vectors over the rows, and looks for a combination that is zero outside 49 of them. On `54989138` its first version found one for nine of ten known attacks, and in two of four drawn books. The other two failed otherwise, one at a mistake of the test's.

## What it does not do

- Cells that only count the rows of two features are exempt, and so are a declared outcome's counts, also in finer bins than were certified for it.
- It judges one sum. Two flags that agree in all of an amount's rows but one still give that row (X12).
- `SummedSets` and `PartTally` remain, for changed rows, crossing segments and near copies within a bin. They still read through `ColumnReader`, as do the doubtful cells, and a check waits on its thread for the pass.
  So sums are split in two places, and `site-policy` grew, where the aim was to shrink it.
