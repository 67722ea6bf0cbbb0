# Shards that end together

Component: workers. Status: current.

**Problem.** Eight workers reached 55% to 63% parallel efficiency, against a target of 75% (`0115`). Since then each block had also been
copied to be checked, which was never timed. All runs here are of 5.04 million rows, on machines of 5 cores. The same burst alone on each
of the eight took from 20 to 34 s.

**What a profile showed.** Spark is not the cost. In a worker, 98% of the samples were in the scan's threads, and the gateway's cores
were a fifth busy. With even shards the slowest machine was 98% busy and the fastest 64%.

## Bounds that move

| Option, reasoned only | Why not |
|---|---|
| Many small tasks that the fast take more of | each sends back its own sums for every rider, and kept values would lose their place |
| Each shard split between its two holders | twice the tasks and twice the sums |
| One task a worker, across two shards of the ring | no one other worker holds it, so Spark could not retry it |
| **Bounds that move within a margin, which both holders keep** | **chosen**; a worker's disk holds 2.75 shards and not 2 |

`Balance` looks only at how long each shard's laps took, so it also relieves the neighbour of a dead worker. An attempt that keeps
values stays with its cut, and no third cut is made while one does: each cut in use takes passes of its own.

## Checked in place, and taken back

A block was for a while (`0c73231`) scanned in place and checked afterwards, while it is in the cache. `0133` had two objections. Kept values are safe, since
a failed lap's drafts are dropped. And nobody mends a block unseen: the first fault ends the file's trust before anything is written, and
fails every lap that reads in place. Those laps are taken again on copies.

| 30 iterations, the same eight machines | Freshly started | With X'X built | Workers' CPU seconds in the last |
|---|---|---|---|
| Even shards, copied blocks (`57864e6`) | 51.3 | 34.9, 33.4 | 1,159 |
| Both changes | 48.4 | 29.2, 27.8 | 979 |

So the copy cost about a sixth of the workers' time. The two changes were not timed apart. The check itself is 9% of a worker's profile.

**Taken back.** It needed a fault test to be replaced, and a second reader found the new one weaker: rot that came and went within one
block's scan would have been missed (`0183`). The copy and the old assertion are restored. The figures that follow were taken without
the copy. `0171` measures again with it.

## Fewer passes

The convoys' rules were made for many sites on shared cores (`0082`). They were switched every 10 s by a patch that was not committed, with
half the jobs on four workers. Each figure is the mean of four windows, which varied by a tenth.

| | Seconds a round | Passes |
|---|---|---|
| As it was | 0.85 | 1.94 |
| The gateway waits for a lull, so that a convoy is one batch | 0.85 | 1.98 |
| That, and the convoys twice as far apart | 0.93 | 2.04 |
| **That lull, and newcomers board at once** | 0.77 | 1.76 |
| The last, with no distance between the convoys | 0.81 | 1.69 |

On eight workers the same choice had given only 0.78 against 0.79, which is within the noise. The long burst then took 256 s against 262.

## Wrong guesses

- *That a worker could time itself before its first lap* (`b1ccf2b`, removed). The first laps build X'X, and one machine took 13 s for them
  while another took 6. A first cut from a made-up lap left that machine as late as before: 47.4 s against 46.4.
- *That new cuts come too often.* There is one every 3 s, since these machines' speeds wander. Watching for 5 s, and asking a larger gain, changed nothing.

## What is left

The results are in `docs/scale.md`. A short burst on fresh processes has costs that no worker shares. The coordinator's four cores were full for 2 s
while it planned, and for 6 s with the CG and PCA loops, and each worker compiles its own code.
