# Kept values are pages that may be missing

Component: store. Status: current.

**Problem.** 200 jobs that each carry a vector need 4 MB apiece at the largest lender, and twice that during a step,
against 64 MiB.

**Decision.** A value is one page for each block, holding the cohort's rows only. A page goes to memory while half the
budget is free, then to the value's spill file, and beyond the spill limit nowhere. Reading a missing page gives the
value up, and the coordinator sends its recipe. So a full disk, a failed write and a restart are one case. Jobs now wait for room
rather than crowd each other out (`0143`).

Nothing is evicted to make room. Every value is read once in each lap and then replaced, so recency says nothing about
which page is needed next. The other half of the budget is for what cannot spill: the pages' indexes, and the cohorts'
bitmaps, which may take a quarter.

**Measured.** 200 jobs, 504,000 rows by 10, three threads, a heap of 664 MB for the first line. Processor time for one
step of all jobs, in the last three of eight steps:

| Budget | Peak | Spilled | Seconds |
|---|---|---|---|
| 64 MiB | 33.9 MiB | 750 MiB | 3.5, 2.6, 2.6 |
| 4 GiB | 1,541 MiB | none | 2.1, 1.9, 3.0 |

Every step was cleared, and nothing was held afterwards. The spill files were in the page cache: a real disk was not
measured.

**Two faults found by the long tests.** Each kept value was charged 4 KiB at least, to bound the spill files' handles. In the
`memory` scenario 251 small values then filled a budget of 1 MiB, new ones were dropped, and 86 jobs replayed their recipes
again and again. Handles now have a limit of their own. And an idle scan thread held its last riders in a local variable,
after their memory had been granted to others: with 32 threads, IRLS without X'X ran a site out of heap.
