# Sharing the scan by the service that a job has had

Component: scan. Status: current.

**Problem.** Five classes, an urgent flag with four ways in, a weight that depended on the other weights and a backoff from busy cores all guessed at how much service a job had had. They read the clock and the job's cache of vectors, so they could be tried only on a cluster. And the burst was changing: 19 shared tables, and then about eight passes of 5 to 80 gradients for each descent.

**Decision.** `SharingPolicy` has no thread, lock or clock. It adds up each job's operations a row, which gives its `ServiceLevel`. Each level has one reader of a table, and a fixed part of the time that earlier levels leave. One rule slows a reader while most of its work is away. Spark's gateway batches by the same levels.

## The options, in simulation

`SimulatedMachine` runs the real policy at 14 lenders, which share 32 cores by the local cluster's weights. Reading a row takes 600 ns, a gradient 50 ns, and a round trip 80 ms. It has no fixed cost for a step, no compiler and no limit on memory, and central work takes time but no core. **These are not timings.**

- *Stepped:* the tables, and 80 descents of 300 steps. The arithmetic alone takes 165 s.
- *Wide:* the new burst, with three seeds. A tenth of the descents have twice the passes and four times the work. The arithmetic takes 78 to 80 s.
- *One steps:* the wide burst, and one descent that makes 300 steps.
- *Overload:* 40 stepped turns on four cores, with one of the fault suite's short loops every 1.33 s. Such a loop may have only 60 s (H12).

| | Stepped: s; passes over the largest | Wide: s; passes | One steps: s | Overload: slowest short loop, s |
|---|---|---|---|---|
| One reader for all jobs | 206; 320 | 82 to 83; 31 to 33 | 119 | 146 |
| Levels by total service alone | 208; 370 | 86; 104 to 119 | 116 | 89 |
| Levels by total and by mean service, no pause | 207; 321 | 84 to 85; 61 to 72 | 99 | 22 |
| **The same, with the pause** | 208; 316 | 83 to 84; 38 to 46 | 97 | 26 |

The variants were one-line edits of the two classes, and were not committed. The old scheduler could not be simulated.

- **One reader** was the plan, and it reads least. But every job then makes one step in each pass of the whole burst. Short jobs crawl, and a stepped descent is left to run alone at the end.
- **Total service alone** is the textbook's answer. But 80 descents are young together, and fill the first level just when short jobs need it. It also sinks the longest descents, which set the p99.
- So a level also limits the **mean** cost of a job's passes, with one pass to spare. The mean covers a costly first step, a rebuild and a check of ranges, each of which had needed a flag.
- **The pause** gains 2% and a third of the passes. Threads do then idle while work waits, but only at a site where most of that level's jobs are elsewhere.

## How strong a pause

With alike sites and jobs, 80 stepped descents stay in one convoy unaided. So the small sites were given a quarter of their weight, and each step up to 0.5 s of random central time. The gap after a block is k times the arithmetic of the work away, less that of the work present.

| k | Stepped: s; passes | Wide: s; passes |
|---|---|---|
| 0 | 259; 1,681 | 90.4; 64 |
| **1/2** | 239; 1,193 | 90.8; 43 |
| 2 | 243; 776 | 92.9; 36 |
| 8 | 240; 669 | 94.1; 35 |

Beyond a half, fewer passes cost time, as [1484](1484-slower-passes-at-small-sites.md) found. A lender that is not the slowest will make far more than 450 passes for scattered steps.

## On a cluster

100 jobs with 60 stepped turns, 210,000 rows, seed 9501, on four cores, once each. The largest lender made 335 passes before and 475 after. The lenders used 532 and 577 CPU seconds. The median descent took 306 and 200 s, **which is no gain**: the first run shared its cores with builds, and its coordinator had too small a heap and lost two jobs. So no speed has been shown on a cluster.

A log of the levels showed that most descents go as designed. Those with one early pass of 20,000 to 30,000 operations sit among the wide jobs for up to ten steps, and one did so for all its steps.

## What remains

- H12's own scenario was not run again. It needs eight cores, and it passed with a backoff that is now gone.
- A restarted site forgets the service, so loops are young again for 40 steps.
- A short job whose only pass has over 10,240 operations a row shares it with the wide jobs.
