# Eight workers are not eight times one

Component: workers. Status: current.

**The target** was 75% parallel efficiency at 8 workers. We measured 55% to 63% (`docs/scale.md`).

**The guess** was that Spark's own cost would decide it. It does not: one worker was as fast as no Spark (137.7 s against
143.8 s, on different machines), and a lone job pays about 20 ms a round trip. The gateway's cores were 10% to 30% busy.

**Where the time went,** in one burst of 30 iterations on 8 workers with X'X built. It took 21.7 s, and a perfect eighth of one
worker's time is 12.8 s. The figures are the kernel's, from each machine.

| | Seconds |
|---|---|
| The work of the embedded scan, 504 CPU-s, on 40 cores | 12.6 |
| More work: the workers took 622 CPU-s in all | 3.0 |
| The slowest machine took 93 CPU-s for an equal shard, the fastest 67, and the mean was 78 | 3.0 |
| That machine was idle: the WAN, the coordinator and Spark | 3.1 |

The extra work probably comes with the passes, of which such a burst made 79 against 35. When a lap is short beside the WAN, the
jobs no longer travel as one convoy, and each pass reads and checks every block for fewer riders. It also includes the network's
tunnels, which ran on the same cores.

**Not built then** (`0167` has since done it). Shards could be sized by each worker's speed. Neighbours already hold each other's blocks, so a boundary could move
without a fetch. But kept vectors and cohorts are named by their shard, and each move would replay them. That would win back 3 s
of the 9, which alone does not reach the target.

The first and the last of these losses shrink as the table grows. At full size a lap takes seconds to minutes, and we expect them
to vanish. That was not measured: one worker could hold no larger table in memory, and one that pages would flatter the others.
