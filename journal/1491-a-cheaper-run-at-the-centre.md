# A cheaper run at the centre

Component: accuracy. Status: current.

**Problem.** On one lender of 60,000 rows, the mix's 120 CG and PCA jobs cost the coordinator 687 CPU seconds and 96 GB of allocation, against the lender's 27 seconds.
The allocation was no single thing. It was 80 turns of up to 33 runs, and in each turn a box, a stream or a hash key for each of some 360 columns, several times over.

**How it was measured.** The driver ran in one thread, on 1,200 rows of 400 columns with 12 factors, with the sites' replies recorded once and played back. The figures are that thread's, once warm.
The two hyperthreads were shared, so seconds are good to about 30%, and megabytes to 1%. A hash of the outputs and of their estimated errors was the same after every step.

| After | A standardized CG with a carried residual | Two CGs without one | A standardized descent of 100 turns |
|---|---|---|---|
| nothing | 4.9 s, 3,386 MB | 1.60 s, 885 MB | 0.27 s, 170 MB |
| only the runs that are compared note their loops | 3.7 s, 3,162 MB | 1.30 s, 854 MB | 0.26 s, 170 MB |
| a swinging cell keeps its series at hand | 3.9 s, 3,078 MB | 1.34 s, 857 MB | 0.33 s, 172 MB |
| an axis knows whether all its columns are numbers (`NamedAxis`) | 4.1 s, 2,902 MB | 0.77 s, 656 MB | 0.21 s, 152 MB |
| `GramTable` works out each column once, and adds rows by vector instructions | 4.1 s, 2,112 MB | 0.68 s, 535 MB | 0.21 s, 151 MB |
| the range replay skips unchanged values, and a case that only a first turn has | 2.7 s, 1,986 MB | 0.78 s, 536 MB | 0.23 s, 148 MB |

The first column's seconds are single runs beside a build, so its steps are told by the megabytes. The others are medians of four.

On a real lender, from a cold start, a fifth of the mix ran once before and once after:

| | Coordinator's CPU | Samples in Java code | Of those, in the range replay |
|---|---|---|---|
| 18 CGs and 6 PCAs | 60 s, then 43 s | 2,112, then 1,599 | |
| 16 descents | 17 s, then 19 s | 798, then 873 | 234, then 248 |

The compiler took 8 s of both CG runs, and the collector 7 s and then 4 s. An earlier run of the old code, which also printed the series that parted, took 89 s and 22 s, so the descents show no gain beyond the noise.

**What was learned.**
- C2 in JDK 25 does not vectorize `sums[col] += factor * cells[first + col]`, as far as we know, since the arrays might overlap. The row is copied first, so that all arrays share one index.
- The check for text columns read all of an operand's 400 kinds several times in each operation. That was 11% of the samples, for CG and for descents.

**What gained little.** Keeping a cell's series at hand, once the late runs noted nothing. The changes to the range replay, whose cost is spread over `CellRanges` and its `Range` objects.

**Not done.**
- The second replay, which asks whether whole sums matter. The alternative is to ask the sites, and that costs a round trip and a slow pass.
- The collector's settings. Its work fell with the allocation.
- The profile is now flat, but far from the limit: the two products with the table are some 40 MFLOP a run. Each run lowers and rewrites each turn anew. A loop that is planned once would be the next step.
