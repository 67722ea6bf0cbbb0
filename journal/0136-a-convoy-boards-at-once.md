# A convoy boards at once

Component: scan. Status: superseded by [0240](0240-passes-that-pace-themselves.md).

*Superseded by [0240](0240-passes-that-pace-themselves.md): each site paces its own passes, and there are no convoys.*

**Problem.** Two convoys should read the lenders' 6.7 GB twice in an iteration. They read 18 GB. A trace of who was aboard for each
block showed the rest. A convoy's 40 steps reach a site over 15 to 60 ms. An idle site set off with the first one, and with few riders
its threads go at the speed of memory. One lender read its whole table for two riders before the other 39 had come.

That early work buys nothing, since the convoy leaves again only when its last job is back.

**Options,** measured as in `0135`, in turn. Other programs ran on the machine, so read the last two columns.

| | Iteration, ms | Lenders' seconds | Read, GB |
|---|---|---|---|
| Board at once | 376, 350, 353 | 9.35, 8.55, 8.56 | 18.0, 18.1, 18.3 |
| An idle site waits until none has come for 15 ms | 396, 351, 394 | 8.37, 8.01, 7.57 | 13.8, 13.8, 13.7 |

| | | | |
|---|---|---|---|
| Board at once | 427, 389 | 8.55, 8.63 | 16.7, 17.1 |
| **The coordinator says how many are coming** | 442, 379 | 7.70, 7.84 | 12.9, 13.4 |

Waiting for a silence needs no message, but adds its 15 ms to every round trip, a lone job's too. It was a patch, and was not committed.

**Decision.** A convoy of two or more is preceded by a `Convoy` notice with its size. The scan boards nobody until so many riders have
come, or for 60 ms (`Muster`). The notice is a hint: it has no reply, may be lost, and changes no answer. In the trace afterwards every
block had exactly its convoy's 40 riders. On a quiet machine the iteration then took 304 to 342 ms, where the day had begun with 351 to 403.

**On the whole burst,** together with `0135`, in turn on an EPYC: a p99 of 177.0, 177.6 and 177.1 s against 210.3, 196.2 and 208.2.

**What it costs.** A job outside the convoys may wait for one to assemble, usually for 10 to 25 ms. A site on workers ignores the notice,
since it forms batches of its own.

**Finishing.** All of a convoy's rides now end on one block, and the thread that swept it took all 40 through the gate by itself. Every
thread now helps, before it takes another block. That was not timed apart: it is smaller than the windows' noise.
