# Cleaned columns are computed once

Component: scan. Status: superseded in part by [6101](6101-the-prepared-column-in-the-scan.md).

**Problem.** Real scripts impute, winsorise or standardize all of X. A site could stack only products with stored columns, so each
such job built its own copy of every tile, and an iteration cost 15 to 25 times the plain one (`0163`). The mix `cleaned` (`48142e5`) is the
burst on data with 5% of its dense cells missing, where every script first imputes the means and clips at three deviations.

**Decision.** A wide expression of a row's own cells and of constants is a `DerivedTable`. It is computed once for each tile, for all the jobs
that have it, and their products are stacked on it as on a stored table (`953efcc`). What a job does afterwards, such as choosing, centring and
scaling columns, is folded into its weights. Storing the cleaned table was not tried: it would double a site's disk for every way of cleaning.

Two more things were needed before jobs shared anything.

- **The same bits.** The means are themselves aggregates. Two passes add in different orders, so two jobs had means that differed in the last
  place, and tables that differed in their lineage. `SharedAggregates` gives every job the verdict that the first one got (`9cd5077`). Only
  cleared aggregates that depend on no model are shared, and each release is logged.
- **No pass to confirm what is evident.** Before a site may skip the rows outside a cohort, their values must be known to be finite (`0190`). For cleaned columns that
  was asked of the sites, by at least 72 of the 200 jobs, each over its own 300 to 360 columns. `Interval` now knows that an imputed value is not NaN, and a clipped one then finite.

**Measured** on the stand-in with seed 5, on virtual machines of 8 cores, one run each. No answer was wrong.

| | p99 | Lenders' CPU | Passes |
|---|---|---|---|
| With shared aggregates (`55fb285`) | 326 s | 2,259 s | 81 |
| With the intervals, and the pacing and tiles of `0240` (`3e7fe84e`) | 207 s | 1,372 s | 35 |
| The plain burst at that commit, in the same minutes on three other machines | 102 to 103 s | 611 to 618 s | 40 to 42 |

So it takes 2.0 times the plain burst, which is just the target. At `c74c1df6` it took 228 s, when the plain burst took 124 to 136 s. The mix was not timed before
`55fb285`, so the gains of the derived tables and of the shared aggregates are not known apart.

**What is left.** The accuracy check's two perturbed runs disturb the means, so the sites have three cleaned tables and build every X'X three
times: 232 s of CPU against about 50. Computing the cells takes about 220 s. A script that imputes without clipping still has its values confirmed
by a pass, since a column's statistics do not tell a missing cell from an infinite one.
