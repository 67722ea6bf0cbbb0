# Passes that pace themselves

Component: scan. Status: current.

**Problem.** Reading a block, checking it and copying it into panels costs as much as about 25 gradients on it. So a site should not read
its table for the first few jobs that come back from a round trip. The coordinator used to send iterating jobs in two batches (`0054`, `0135`). That
made a light job wait for every round of the heavy ones (`0180`). It also assumed that all steps are alike, and a predicted loop's range from one gradient to dozens.

**Decision.** The coordinator sends each step when it is ready, and its batching is deleted (`9b30386`).

- A site sorts consumers into four service classes by their cost beside reading. Each has a circular scan and a share of the threads' time.
  A site with workers sends each class in Spark jobs of its own (`61af0d1`).
- A circular scan slows down while jobs are away. With *n* absent jobs that could join it, a pass lasts at least *n* times as long as reading the rows does.
  That balances itself: the longer the passes, the fewer jobs are away. A lone job is never slowed.
- *n* is capped by class: 64 for wide steps, 32 for short jobs, and 6 for stepped loops, a job's first step and shared tables. The pause shrinks as the
  youngest consumer nears its end.

## What was tried

The burst on the stand-in with seed 5, on virtual machines of 8 cores. Their speed changed by a third from one run to the next, as other
machines came and went on their hosts. **Compare the passes, and not the seconds.** The variants were run from patches that were not committed, but for those with a hash.

| Rule | Passes over the largest lender | p99, s |
|---|---|---|
| `da25af2`, which steps every loop | 626 | 304 |
| A pass takes half as long as it would with all who left in the last 3 s (`55fb285`) | 194 | 171 |
| Half a read for each job that left the same class in the last 10 s | 87 | 127 |
| The same, and a job stays in the wide class for its next few steps | 112 | 130 |
| One and a half reads for each | 56 | 134 |
| One read for each job of any class, capped at 12 for short jobs | 84 | 135 |
| capped at 16 | 50, 56, 60 | 113, 106, 131 |
| capped at 32 (`3e7fe84e`) | 42, 40, 40 | 103, 103, 102 |
| **and at 6 for first steps and shared tables** (`c74c1df6`) | 51, 53, 51 | 136, 124, 136 |

The first rule was made for stepped loops, which are back within a second. A predicted one stays away for several, and was forgotten. With it, copying and checking
blocks took 308 of the lenders' 1,062 CPU seconds. At `3e7fe84e` they take 62 of 636.

Keeping a job in the wide class was meant to save the short class's passes. It added some, since that class then had fewer absent jobs and ran faster for those who were left.

**Taller tiles.** Each consumer's weights and sums are fetched again for every tile, and a thousand gradients have 6 MB of them. A tile now fills most of the second-level
cache, and not half: 256 rows where that has 1 MiB. Packing the weights fell from 26 s to 13 to 17 s.

## What it costs

Pacing is a wait. A query of one round trip, sent every ten seconds during the burst, took 2.7 to 7.3 s once the tables were built, and 6.3 to 9.8 s before first steps had their own cap.
In the first 30 s it took 13 to 30 s either way. Then the coordinator is admitting 200 jobs, and 20 freshly started JVMs are compiling on the same eight cores.

At `3e7fe84e` the last CG jobs ended 14 s after the median one, against 2 s at `da25af2`.
The slowest are the 16 CG jobs that carry a residual, and need one more table. They ask for it just as 80 predictions begin. Letting only as many predictions compute
at once as there are cores took the p99 of CG and PCA from 64, 56 and 59 s to 51, 48 and 59 s, in pairs on three machines.
Hardly pacing a shared table brought the last CG job to within 2 to 6 s of the median, for about six more passes.

## Against `da25af2`

In turn on each of three machines, `c74c1df6` first. No answer was wrong.

| | `c74c1df6` | `da25af2` | Ratio | Target |
|---|---|---|---|---|
| p99, s | 136, 124, 136 | 333, 306, 322 | **0.41, 0.41, 0.42** | 0.35 |
| p99 of CG and PCA, s | 47.8, 44.6, 52.8 | 44.9, 40.6, 45.3 | **1.06, 1.10, 1.17** | 1 |
| Passes over the largest lender | 51, 53, 51 | 629, 620, 623 | | 60 |
| Lenders' CPU, s | 796, 747, 811 | 2,323, 2,136, 2,275 | 0.34 to 0.36 | |
| Coordinators' CPU, s | 239, 215, 235 | 123, 119, 129 | 1.8 to 1.9 | |

On eight cores no core idles, so the wait is the sum of all the work. A profile of `3e7fe84e` on one machine, in CPU seconds:

| | |
|---|---|
| The kernels, for 6,200 gradients | about 215 |
| The three coordinators, two of which only warm up | 183 |
| Compiling, in 14 lenders | about 67 |
| X'X for 20 cohorts | about 65 |
| Reading and checking blocks | 62 |
| Scores computed again as written, where their shifts cancel | 19 |
| The rest at the lenders: links, evidence, messages and the log | about 200 |

The unshared mix took 270 s against 487 s, or **0.55** where 0.5 is the target, in one run each at about `3e7fe84e`. Its 120 tables alone take about 570 CPU seconds, and prediction saves none of that.

## Left

A site that is the slowest has no absent jobs, since they all wait in its other classes. Its short class then makes a pass for every few steps. At 21 million rows the
largest lender made 83 passes (`0242`). Counting those jobs as absent would save passes, and slow every light job at that site. It was not tried.
