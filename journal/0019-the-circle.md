# Who rides, and how fast the circle turns

Component: scan. Status: superseded in part by [0240](0240-passes-that-pace-themselves.md).

*Superseded in part by [0240](0240-passes-that-pace-themselves.md): jobs of unlike cost have separate scans, and a site paces them.*

**Decision.** A thread takes the next block of 1,024 rows together with everyone on board. A rider boards at any block.
A cohort that is new is surveyed during the lap that first uses it, and its bitmap is cached if the budget has room. A
separate surveying lap was rejected, since passes are the scarce thing and a filter may change in every iteration.

**Priority needs no rule.** A table of moments costs about a hundred gradients. When both ride one lap, the table is
finished and the descent has made one step, so the short jobs have had nearly all the arithmetic. Riders wait only
beyond an allowance of flops and memory, in two queues, light and heavy, each in fair-queuing order by analyst.

**A fast site wastes shared cores.** A job waits for its slowest site. A site that is faster goes round more often with
fewer riders, and each lap costs a copy of its rows. That is harmless on a machine of its own. On the stand-in it
takes cores from the slowest site, so the local cluster gives each site threads in proportion to its rows. That is
undone if the kernel shares the cores by session, as it does with autogroups and `setsid`. Bursts of 100 iterations on
420,000 rows, one run a line, with other work on the machine:

| Nodes | Passes, largest lender | Passes, mean by rows | Ratio |
|---|---|---|---|
| a session each | 279 | 393 | 1.41 |
| a session each | 304 | 419 | 1.38 |
| one session | 402 | 436 | 1.08 |

The machine was too busy for the waits to tell the two apart.

**Open.** On small data a lap is much shorter than a round trip, few riders meet, and passes exceed three times the
iterations. Holding the circle back would cut the passes and lengthen every wait. A site cannot tell by itself how much
slack it has. The coordinator could tell it the slowest site's time.

**Since.** Convoys (`0054`) made the riders meet, and weighed the sessions.
