# Small costs at the centre

Component: jobs. Status: current.

After [1610](1610-a-quadratic-shows-in-its-steps.md) the leader's profile for CG and PCA was flat. These are shares of its samples in Java code, from one profile before and one after.

| Change | Before | After |
|---|---|---|
| `RowCombination` adds four rows of a table at a time, with no copy and the same bits | 10.9% | 9.9% |
| One quick test that a whole table is in range | 1.1% | under 0.4% |
| A loop in place of two streams in `SolverRanges.norm` | 1.4% | under 0.4% |
| A loop in place of a lambda for each cell in `Disturbance.steps` | 3.0% | 1.5% |

Together that is about 5 CPU seconds of 130, which is less than two runs differ by.

**Wrong guess.** That copying rows was most of a product with the table. We expected to halve it, and gained a tenth. Each draw has its own copy of 1.3 MB, so the product probably waits for memory.

**Tried, and left out.** The compiler's usual budget for inlining, on the coordinator alone. With all 200 jobs the leader took 214 s against 200, and the compiler 19 s against 8.5.
With huge pages and a later return of memory as well, an earlier pair of runs gave 249 s against 254.

**Leads that were small.** Hashing lineages is under 2% for these jobs, and planning 5%. The rehearsal at admission is already reused at the start. `eigen` is 11%, in ojAlgo, at some 50 ms a call.
Remembering it for the range replay would save under 2%.
