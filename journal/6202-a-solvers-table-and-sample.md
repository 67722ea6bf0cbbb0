# A solver's table and sample stay its own

Component: scan. Status: current.

**Problem.** Solvers fell to a pass in each iteration when there was no room for their tables ([5006](5006-where-the-time-goes.md)). The design also wanted one audit sample for each curve and cohort.

Method as in [6201](6201-one-table-for-each-curve-and-cohort.md), with the 80 solvers' products of one random column, on 16,800 rows.

| Measured | |
|---|---|
| Rows of the sample that a product reads | 256 in half of them, and at most 512 in nine of ten. The first 256 are the outliers, which depend on the job's own caps |
| A product, with all pages in memory; spilled | 0.84 ms; 1.03 ms |
| A solver's first product | 106 to 127 ms, with the burst's 200 tables built before. The cache holds about 60 |
| Solvers for each pair of a curve and a cohort | under 3 |

**So the sample is not shared.** A shared one would hold the rows that are seldom read, would have to be capped and filled again in each product, and would still need each job's pass for its outliers.
It could save part of one pass a solver, beside 450 products. This was reckoned from those figures, and not built.

What was changed instead:

| Change | Why |
|---|---|
| A job's wide X'X is copied to its attempt's pages as it is answered | The burst pushed it out of the cache before the solver began, and building it again took two passes |
| A solver without room waits (`SolverRoom`). It may push out one that has asked nothing for 15 s, or a table that was never used | Pushing out a busy one makes both read the rows in each iteration. Waiting for ever could deadlock, since two sites can admit different solvers |
| The sampler's distance is a vector kernel, and its search for the rarest column stops at the cut-off | Both were scalar loops over all columns of every row. Not measured apart |
| An attempt remembers how its last product's sides were recognized | That had 8% of the profile's samples |

`PagedRows` and `ComputedProduct` stay: pages that can spill are what lets a solver never fall to passes, at 0.2 ms a product. The room is still a fixed 32 MiB beside `WorkMemory`.
With one table for all of a job's perturbed runs it holds about 300 solvers.

Under approvals, 48 PCAs and solvers at once on two lenders joined at most 11 passes each, and four tables were summed without a shared one.
