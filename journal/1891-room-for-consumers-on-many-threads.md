# Room for consumers on many threads

Component: scan. Status: current.

**Problem.** A consumer has an accumulator for each scan thread, and the heavy consumers had at most 256 MiB on any machine. So the more cores a site had, the fewer jobs shared a pass.
This was seen in the code, while asking whether a run on 2 cores could stand for one on 16 ([1890](1890-the-burst-beyond-memory.md)).

| Option | |
|---|---|
| A larger heap for each thread | Breaks the promise of the budget and 1 GiB |
| Fewer accumulators than threads | Idles cores when a job is alone |
| Borrow from the rows' budget when it is free | Spilled vectors would compete for it, and could lose room that they were counting on |
| **An eighth of `memory_bytes` beyond the first GiB** | The heap is unchanged, and so is any site with a small budget |

Only the last was built. Two lenders of 1.05 million dense rows each took the burst alone, side by side. Each had 16 threads on one core, a disk of 180 MiB/s, a budget of 16 GiB and a heap held to 2.4 GB.

| One run each | Before | After |
|---|---|---|
| p99 | 1,126 s | 715 s |
| Passes | 58 | 28 |
| Passes after the first 330 s, when only descents were left | 40 | 10 |
| Work memory for whole paths | 370 MiB | 1,300 MiB |
| The worst of 200 answers | 4.2e-11 | 8.7e-11 |

**Trust the third row most.** The machines differ, and jobs left from a first try had built some of the second lender's tables. That try ended when the leader was killed, apparently for lack of memory:
I had put the reference beside it, and the third coordinator's machine was already lost.

**A wrong guess.** I expected the guessing passes to suffer too. They fit either way, and only whole paths did not. The light consumers get half of the part, and that half gained nothing that was measured.
