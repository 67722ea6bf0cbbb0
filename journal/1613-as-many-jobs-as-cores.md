# As many jobs compute as there are cores

Component: jobs. Status: current.

**Problem.** With the descents run ahead, all 200 jobs do a second or so of arithmetic at the centre, each on its own thread and all at once. The leader filled a heap of 10 GB, and spent 39 CPU seconds in the kernel and
31 in the collector, whose threads had to compete with 200 others. Jobs that share cores evenly also all finish last.

| Option | |
|---|---|
| A semaphore around all of a job's arithmetic | a short query would queue at each round trip, and a few endless loops would stop everyone |
| Admit fewer jobs | the sites need all of them at once, to share passes |
| **A core only for a stretch of over 50 ms, which counts for at most 2 s** (`CentralCores`) | taken |

A job waits where it asks for memory, since it is already prepared to wait and to be cancelled there. Because a hold lapses, a job that then waits for memory cannot cause a deadlock.

**Wrong guess.** That this would empty the heap. 5 to 6 GB stayed live. A histogram showed 100,000 `LinearError`s: `TracedLoop` kept its finished run, and with it a `WeakHashMap` whose stale values
are dropped only when the map is next used.

All 200 jobs of seed 9401, on one lender of 48,000 rows and one warm coordinator, with AVX2 on four hyperthreads of a busy machine. Each is one run.

| | Leader's CPU, s | In the kernel | Collector | p99 of CG and PCA, s | Of all |
|---|---|---|---|---|---|
| Before | 254 | 39 | 31 | 75 | 89 |
| `CentralCores`, and the small changes below | 200 | 20 | 35 | 51 | 76 |
| The same with more inlining ([1612](1612-small-costs-at-the-centre.md)) | 214 | 14 | 34 | 54 | 78 |
| That, and `TracedLoop` lets go of its run | 179 | 10 | 23 | 43 | 67 |

The small changes were not timed apart. They touch methods that had 8% of the samples: checksums of operands, which a proof never compares; identity hashes in `RowExpr.inputsFirst`; and a guard in
a switch on strings, which makes Java compare each case in turn.

**Left.** `LinearError.plus` makes a fifth of the 86 GB that the leader allocates. Admission takes 17 to 30 s, most of it for descents, whose stepped plan is priced in full although it is seldom run.
