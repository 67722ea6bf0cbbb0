# What the policy's checks cost

Component: disclosure. Status: current.

One run each, on four hyperthreads of a machine whose load was above its cores. Take the ratios, not the seconds.

## The tape under approvals

14 jobs of the cohort that seed 70132 had refused, on its smallest lender (4,200 rows), which had just started. All completed, with the benchmark's screen brought up to date.

| Share of the lender's samples | |
|---|---|
| Comparing tests with other columns' groups, once for a version | 12% |
| Other reading, once for a version or a cohort | about 6% |
| Taking each job's fragments apart, once for a job | about 8% |
| The lookup in each of 2,700 round trips | 4% |

**That is not next to nothing,** though the first two rows do not grow with the jobs. The whole burst was not run. The two changes in the next section came after this profile, and the tape was not measured again.

Every iteration of a fit had gone through the policy's queue to find that its shape had passed. `Admissions` is now asked on the thread that receives the step.

## Lists of groups at 400 columns

Random columns, a fifth with gaps and a third with zeros, in four segments. CPU seconds of the first request. A second took 0.1 to 0.4.

| | 40,000 rows | 160,000 rows |
|---|---|---|
| Bins to count, of all 400 columns | 3.5 | 7.4 |
| Whether each may be summed in a segment | 5.3 | 10.0 |
| Bins of a label, of the first 40 columns | 3.1 | 7.0 |
| Bins to sum by, of the last 10 columns | 43.8 | 51.4 |
| The same, with `NewestRows` | 7.0 | 13.4 |

The first row's slope is about 80 ns a cell, with the sample and on a table in memory. At 500 million rows that is 40 CPU seconds a column, by extrapolation. Nothing that large was run.

**The last columns were the surprise.** Each of 64 edges is compared with 390 earlier columns in each part, and a comparison costs about 180 µs before it settles: it keeps four sorted lists and a table of values.
Nearly all those pairs are unrelated. `NewestRows` shows that from bitmaps of the last 65,536 rows: if each side of the other column's median has 50 rows that pass the test and 50 that fail, no cut of it is near.
Only the pairs that it cannot clear are compared row by row, so no verdict changes. It gained nothing on the first 40 columns, which have few rivals.

**Columns with the same gaps are compared once.** The last of them gives way to all that the others do, so its test stands in for theirs. That gain was not measured alone.

**Left.** A job's fragments differ mostly in their shifts, scales and caps, which no check of an approved script reads. Naming them without those would judge a job once or twice, and not once for each aggregate.
