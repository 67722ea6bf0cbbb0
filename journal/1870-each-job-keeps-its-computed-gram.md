# Each job keeps the X'X of its computed columns

Component: scan. Status: superseded by [6202](6202-a-solvers-table-and-sample.md).

**Problem.** On the tape the gate withholds cells of X'X, so CG made a pass in every turn ([1793](1793-derived-tables-on-a-loan-tape.md)). Of 40 jobs on 210,000 rows and eight cores, none of the 16 CGs had ended after 300 s.

A site can answer a turn from its own X'X, if the gate can judge the product on a sample of rows. The question was where the table and those rows should be.

| Option | Against |
|---|---|
| Decode and compute the sample in each turn (`2e5c6c5a`) | It cost more than the pass |
| Cache the stored rows for all jobs, and compute them in each turn | A miss touches 360 pages for one row. The cells would also come from other code than the table's |
| Keep both in the shared cache of tables | A burst has about 240 such tables of 2 MB, since perturbed runs compute other cells. The cache has 128 MB, and a table that is pushed out costs passes |
| **Keep both as values of the attempt, which spill** | 9 MB for each table, and jobs with the same columns do not share a sample |

Only the first and the last were built. The pass that chooses the sample now keeps its cells. What stays on the heap is 85 KB a table, and 32 MiB in all. Beyond that, or if a spilled page is lost, a product takes a pass.

**The gate.** The sample can only clear, and any doubt goes to a pass. A pass looks through a shift of stored columns, but not of computed ones, and the sample does the same. `ComputedProductsTest` compares the two verdicts.

| Change | What it gained, at a lender of 48,000 rows |
|---|---|
| Products from the attempt's table | A CG on capped or logged columns takes 9 to 20 passes. It has 395 to 3,767 round trips, and each was a pass |
| `X + gaps * means` is one atom. As two it had a table between them, with which no site could multiply | Those CGs take 7 to 17 passes for 92 to 370 round trips. Such a PCA takes 4 round trips on three lenders, where it took 12 on thirteen |
| A first sample of 2,560 rows | With 1,024, 80 tables of 118 needed a second pass for a larger one. Two of them read beyond 2,816 rows, outliers included |

A product reads 820 of the sample's rows on average. Across sites the filled matrix stays two atoms, since each perturbed run would need a masked product of its own.

**A wrong guess.** Centred columns have no zeros, so a few hundred rows seemed enough to clear them. Two tables in three needed over 1,280 at some turn.

**The burst,** with the narrower proof of [1871](1871-what-is-left-on-the-tape.md). Each is one run of those 40 jobs on a machine that other work loaded, so the times are rough.

| | Before, stopped at 300 s | After, stopped at 420 s |
|---|---|---|
| CGs completed, of 16 | 0 | 7 by 300 s, and 11 in all |
| Median PCA and descent | 91 s, 137 s | 32 s, 83 s |
| Worst error | 4.5e-11 | 3.6e-11 |

It still does not end clean. Five CGs on logarithms were past 1,000 round trips when it was stopped. One descent was stepped for 621 round trips and refused, which accounts for most of the 747 passes.
