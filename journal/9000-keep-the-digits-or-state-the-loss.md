# A site keeps a sum's digits, or states their loss

Component: accuracy. Status: current.

**The problem.** [WA1](9001-WA1-a-product-cancelled-unnoticed.md), [WA2](9002-WA2-a-guessed-pivot-rounded-a-fit.md) and [WA3](9003-WA3-a-shared-table-rounded-a-cohort.md) have one cause.
A plain sum of equal terms is rounded the same way in each step, so its error is a share of the terms' magnitudes, and not of their root. Each shortcut
allowed some loss in silence, on the belief that errors are random. All perturbed runs share a site's error, so none shows it.

**The rule.** A sum either loses no more than the check's margin covers, or leaves with the size at which it was rounded.

| Where | Before | Now |
|---|---|---|
| Sums, and products of stored or computed columns | up to 256 rows added plainly; told below 2^-16 of the likely size | **Kept.** Each product's and each addition's error is carried along |
| A gradient of up to 32 columns | the same | **Kept** |
| A wider gradient, or a product of over 2^19 cells | the same | **Stated,** once it keeps less than half of its batches' magnitudes |
| Terms that the rows' own arithmetic has rounded | nothing | **Stated,** as a 32nd of their magnitudes (`Terms`) |
| A panel of X'X, and a correction of a shared table | 128 and 512 rows added plainly | Runs of 16. What is left is **stated**: no cell counts as rounded at less than an eighth of its columns' norms |
| The move to the pivots that leave | squares might shrink 256 times | **Kept.** Beyond 4 times the table, or a shared table's column, is summed again |
| An append | each rounded the cells once more, without end | **Kept.** After 12 the table is summed again |
| A product with a kept X'X | told below 2^-16 | **Stated,** once it keeps less than half of its terms |
| Products that follow from earlier ones | took the cells' sizes from the table | unchanged, and so they have the larger sizes |
| Workers' merges, and summaries of curves | carried their errors along | unchanged |

**What a stated loss tells.** A power of two, of magnitudes that have passed rules 3 and 4 with their sum, as before. It is told far more often. A summary has no
magnitudes, so it tells the root of its squares, and only if those pass the same rules. Otherwise it takes a pass. An unweighted X'X tells nothing new, since its diagonal has the norms.

## Options

| Option | Outcome |
|---|---|
| Lower the thresholds | Not tried alone. A null correlation is already as small as a balanced book's net, so no threshold separates them, and the check would still be wrong above it |
| State everything, with the kernels as they were | Not built. 128 equal terms are dozens of last places off, so each cell of X'X would need the noise of its columns' whole norms. By reckoning that costs a table of 400 columns a factor of 30 in the condition that it may have |
| Compensate X'X too | Not built. It takes five additions beside each product, in the loop that the sites spend most time in |
| Scale each panel by a random odd number, so that roundings differ | Not built. It ends exact zeros and, in large tables, exact counts |
| Measure the lean on a sample of panels | Not built. The figure would rest on a few rows, and must leave the site |

The runs of X'X, on 401 columns, in ns a row. These are the best 1% of 3,000 alternating timings, of a copy of the kernel:

| 128, as before | 16, second level in registers | 16, in one flat loop | 16, in memory | 32, in registers | 32, flat | 32, in memory |
|---|---|---|---|---|---|---|
| 1,522 | **1,676** | 1,680 | 1,962 | 1,637 | 1,591 | 1,774 |

Runs of 32 would be cheaper, but their lean is twice as large, and the stated size would have to double with it.

## Wrong guesses

- *That exact sums would do.* The fuzzer's new family still had 9 wrong answers in 600, all like `t(amount * share) %*% side`. The sum was exact, but each term had been rounded
  in the rows, the same way in every run. NumPy was no nearer. Hence `Terms`. A product with a column of signs is exact, so `sum(amount * side)` is still returned.
- *That the coordinator could scale a likely size by the rows.* It knows only the dataset's rows at all sites, which overstates a cohort's loss, and more so with many sites.
  So a site now tells the size itself, except for a gradient (`Gradients`), which a fit must be able to drive to zero.
- *That a kept product never takes a pass.* When it did, it told the smaller kind of size. A new test found that.
- *An eighth for Hessians too.* A Newton fit with an inner solver was then refused on 5 of 16 books, for 4 before, and the fifth was that of `KeptIterateTest`. A table whose
  weights rest on a score is summed anew in each perturbed run, which shows part of its lean, so it gets a sixteenth. The same four books are then refused. That share was chosen after seeing the test fail.
- *That a centred summary could take a pass.* `SummarizedSumsTest` then counted twice the passes.

## Measured

The kernels, in µs for 128 rows of 400 columns. Both versions ran alternately in one process, by their JMH classes' own methods, and these are the best 1% of 6,000.
JMH itself showed that none allocates, but the machine was too busy for its means: an unchanged kernel differed by half.

| | Before | After |
|---|---|---|
| X'X | 201 | 231 |
| X'y of prepared columns | 28.7 | 39.3 |
| X'y of stored columns, with no zero in y | 3.4 | 13.1 |
| The same for 16 such vectors | 17 | 16 times the last; not timed |
| 16 wide gradients | 17.1 | 16.6 |

A small burst on the tape: 60 jobs, 100,000 rows, three lenders, four cores, seed 9001. One run each. The second shared its cores with the test suite, so its times say little.

| | Before | After |
|---|---|---|
| Completed and right | 60 | 60 |
| Passes over the largest lender; the most of one job | 50; 20 | 54; 20 |
| Round trips of the 24 solvers; the most of one | 1,170; 87 | 1,164; 75 |
| Descents that ran ahead | 24 | 24 |
| MB from the sites | 225.5 | 232.5 |
| CPU seconds of the lenders; of the coordinators | 234; 222 | 267; 246 |

The full burst was not run. [9005](9005-the-fuzzer-on-few-values.md) has the fuzzer, and the errors on 50 million rows.

## What is left

A wide gradient is still added plainly, and once a loop has moved a cell, that cell keeps the small noise of random terms. Its terms repeat only if the score has few values.
A plain sum's batches do not show terms that cancel within a batch. An expression of over 128 steps counts as a gradient, and tells nothing of its rounded terms.
The manual lists the first. None has a known wrong answer, and none was searched for.
