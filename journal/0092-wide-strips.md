# Wide strips, and a block for sixteen registers

Component: scan. Status: current.

**Problem.** In the burst, packing rows for X'X cost half as much as multiplying them. Until `c76faca` a panel was cut into strips one vector wide,
so each row was written to 51 places, or 102 with AVX2. With 18 cohorts taking turns, none of those was in the cache.

**Measured.** One thread, 18 tables of 401 columns taking turns tile by tile, nanoseconds a row, the middle of three runs.
AVX2 is the same Xeon with `-XX:UseAVX=2`. Rows in one group were timed side by side.

| | | Packing and profile | Kernel |
|---|---|---|---|
| AVX-512 | narrow strips, 4 x 3 | 547 | 2,361 |
| | **strips as wide as a block, 4 x 3** | 373 | 2,423 |
| AVX-512 | wide strips, 4 x 3 | 370 | 2,467 |
| | wide strips, 4 x 2 | 413 | 2,699 |
| AVX2 | narrow strips, 4 x 3 | 1,204 | 6,002 |
| | **wide strips, 4 x 2** | 590 | 4,215 |
| AVX2 | wide strips, 4 x 3 | 528 | 6,396 |
| | wide strips, 4 x 2 | 584 | 4,327 |

**Decision.** Wide strips. Three vectors across with AVX-512, and two otherwise, in one method. A row costs 4% less with AVX-512
and a third less with AVX2. `0023` held that twelve sums fit sixteen registers. They do on paper only, as `0022` found for the scan.

**Tried, and left out: three tables aboard at a time.** The sites' CPU fell by about 2% in one run, since fewer lanes outlive a
collection. But twenty tables would take seven passes, and with more data than memory passes are the scarce thing.

**Not built: sharing rows between cohorts.** The burst's cohorts are cut on different columns, so twenty of them split the rows
into too many groups. Four at a time make sixteen groups, and by arithmetic would take 11 tables' worth of multiplying down to
about 5. That is some 25 CPU seconds of the stand-in's 2,000 or more. It needs one set of pivots for all four, which a cohort that
is constant in some column cannot use (`0025`). The one-hot columns are a small part of the table, and were left dense.
