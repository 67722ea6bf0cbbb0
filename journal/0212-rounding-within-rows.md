# Rounding within rows is perturbed at the sites

Component: accuracy. Status: superseded in part by [6301](6301-perturb-the-table-and-not-the-cells.md).

**Problem.** Perturbed runs differed in sums over rows and at the centre. Within a row they were the script's own, but for sums that met a
threshold. So `mean((amount ^ 1e-9 - 1) / 1e-9)`, whose digits the library's `pow` decides, was returned as exact. The exception for
thresholds had grown into four classes in the planner (`0131`, `0149`), which spelt a row's slack out in ordinary operators.

**Options.** Only the last was built.
- *More rewrites of that kind.* Each function would need its own, and the gate judges what they spell.
- *One operator,* `RowOp.Perturbed`, which wraps another and tells the site to round it otherwise. **Chosen** (`e41f91c`).

**Design.** Only what correct engines round differently is wrapped: library functions, powers, and sums and products of several terms.
- The error is a hash of the operands, so equal rows stay equal. There are four draws, so a coordinator cannot split tied rows in ever new ways.
- 17 errors in 32 go one way, since a library's bias adds up over the rows.
- A product with fitted weights gets other weights, which costs nothing and stacks in the scan. Only the thorough check judges a sum row by row.
- The check rewrites questions after the planner, which therefore plans every run alike. `RoundingBias`, `BiasRowSums`, `Slack` and `Ties`
  went: 490 lines.

`RowRoundingTest` has 17 scripts that such rounding decides, and sums that are all rounding, like `sum(x - mean(x))`. All are refused.

**Speed.** The first version picked an error's sign by a branch on the hash, which the processor cannot predict. That took 17 ns a cell, and
stepped loops on narrow data were several times slower. By integer arithmetic it takes 3.6 ns, and 7.4 instead of 22 for a sigmoid (the
best of 600 loops over 4,096 cells, on a busy machine).

**What it broke.** `(K %*% a + K %*% b) / 10 > 0.3` on whole numbers was returned as 0.72, where NumPy has 0.43. The planner fuses that into
one product with tenths for weights. A row with one term then looks exact, though the script never wrote that term. Now a probe moves every
weight of a fused plan, and the thorough check runs without fusion.
