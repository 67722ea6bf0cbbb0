# Warm the real paths, and do less at the door

Component: scan. Status: current.

**Problem.** In the model of `0090`, the last of 200 jobs was accepted after 15 to 35 s, and the coordinators used 100 to 177
CPU seconds for a burst of 40 iterations. Sites went on compiling throughout, although they had warmed up.

**A site's warm-up compiled the wrong code.** Its table was a mapped segment, and stored tables had since become plain ones
(`0073`). Its table's class was its own, too. A flight recording showed both kinds of code being thrown away at the first job.
It now writes and maps its noise with the store's own classes (`ScratchTable`). It has flags, codes and columns far from zero.
Its steps go from bytes to bytes (`DryLink`), some thousands of them, since code that runs once a step needs that many.
gRPC and the boundary log stay cold: warming them would take a second gateway and a second log.

**A coordinator's warm-up only planned.** In the burst, job threads then spent 24 s in the interpreter. It now runs whole jobs,
with twins and decompositions, on made-up sites. It also shakes hands with its own API on P-384. `0042` found that warming TLS
saved nothing, but had used a curve that the analysts' clients do not.
Handshakes and HTTP now take 2 to 4 s of CPU. They had taken 7, but at a time when the whole machine was slower.

Both warm-ups touch no real row, and stand still while there are real jobs. Nothing waits for them.

**Less work.**

| | Seen in one profile each |
|---|---|
| A job takes over the rehearsal that admitted it, if the datasets are the same (`Rehearsed`) | 11 s of second rehearsals |
| A `for` whose whole body is guarded by a test of convergence is rehearsed as a `while` | 1,000 rounds where 50 are meant |
| A patch's factor is made only when it is used | 4.5 of admission's 9.7 s |
| `svd` of a symmetric matrix goes by its eigenvectors | 146 ms against 77 (`0012`) |
| Checks of whole tables rest under endless demand (`DutyCycle`) | 7 to 10 of the lenders' 115 s, and 5 after |

**Measured.** `e140a4b` and a commit shortly before `bf4bf2a`, whose own hash a rebase has lost, in turn, in that model, with 40 iterations, after the cluster had gone quiet. Every answer
was checked. The second commit also has the scan's new inner loop and all other changes between the two, so the lenders' CPU and
the p99 are not this entry's alone. The rest of the machine was heavily loaded.

| | Before | After | Ratio of medians |
|---|---|---|---|
| Last job accepted, s | 19.5, 14.8, 16.2 | 2.9, 4.0, 3.0 | 0.19 |
| p99 of CG and PCA, s | 25.4, 24.1, 27.3 | 11.6, 11.7, 10.7 | 0.46 |
| p99, s | 32.5, 34.7, 35.1 | 21.1, 21.5, 20.0 | 0.61 |
| Coordinators' CPU, s | 98, 99, 115 | 32, 34, 31 | 0.32 |
| Lenders' CPU, s | 149, 159, 153 | 116, 118, 109 | 0.76 |
| of which their compilers | 36, 39, 37 | 19, 19, 18 | 0.51 |
| All nodes' CPU before the burst, s | 116, 120, 120 | 139, 150, 149 | 1.24 |

The last row is the price: the cluster went quiet about 5 s after `cluster up` had returned, against 1 or 2. A burst that comes
sooner finds it less warm. The model overstates the coordinators' share, since it has all the jobs and a seventh of the rows.

In the mix that shares nothing (10 iterations, one run each) the p99 went from 38.1 s to 27.0, and the lenders' CPU from 225 s to 176.

**Jobs alone** (`verification.latency`, 17 sites, 525,000 rows, 8 cores, one run). CG with X'X built took 7.5 round trips' time at
the median and **11.0** at worst, against a target of 10; it had been 17.0 before the guarded loops were rehearsed as `while`. In a
trace the slowest was the first job to carry a residual, which must still build its cohort's X'y. A lone logistic job of 60 iterations took
**1.28** times the ideal, against 1.2. Nothing here improved that.

**What a step costs now**, in the steady state, from 48,000 steps: 0.16 ms on a site's link thread, 0.14 ms on its scan threads
outside the sweep, and 0.04 ms in the log. The profile is flat, and a third of the first figure is gRPC and TLS.

**Left alone.**
- Gathering messages for a few milliseconds. It would save some of that third, but a fifth of the cores already idle, waiting for
  round trips. Not built.
- Syncing the log's two copies at once. Fourteen processes took 1.2 to 1.4 ms either way.
- Remembering each view's fold between iterations: 4% of a step, for a cache that would hold on to tables.
- X'y from a shared table. A CG job takes it in a pass, which costs that round trip and another to verify the blocks.
