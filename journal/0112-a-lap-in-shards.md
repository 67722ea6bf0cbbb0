# A lap in shards

Component: workers. Status: current.

**Problem.** The gate must judge a site's total. Sixty rows that lie on three workers are enough, and two spikes on two
workers still dominate. So no worker may judge, and all that the gate looks at must add up.

**Where to cut.** These were reasoned, and only the last was built.

| | Why not |
|---|---|
| Each worker is a small site with an evaluator of its own | it would refuse what the total allows, and pass what it does not |
| Each worker sees its shard as a table | plans depend on a table's rows and statistics, so workers would differ on which inner filters exist |
| Spark tasks of a block each, with no shared scan | nothing would be stacked across batches, and a pass would be thousands of tasks |
| Divide the **rider**: same table, same plan, a run of its blocks | **chosen** |

A rider already merged its threads' lanes. `Divisible` makes that merge cross a process: an errand goes out, a deputy rides,
and its findings are absorbed. `Scan` is the seam, and a site without workers still calls `SharedScan` directly.

**What did not add up at first.**

- *Cohorts.* A survey ended in a verdict, and a cached refusal skipped the lap. It now ends in a `Census` of counts, and only
  a whole site's census has a verdict.
- *Pivots.* A table of moments is summed about pivots that are guessed from its first rows, and each shard would guess its
  own. Moving a shard's sums to other pivots can cancel digits unnoticed. So an `OriginScout` goes first, for one short job.
- *The audit of a table* drops a cell as soon as its rows settle it. That is sound for any subset of the rows, so a cell that
  one shard settles is settled. One that none settles was followed to the end by all, and their tallies merge.

**Kept vectors** stay where their blocks are. The gateway holds an empty value under the same name, which records that the
gate cleared it. A worker may hold a refused one until the next step, but no fragment that recalls it gets past the gateway.
A shard that moves finds nothing, and the site says "forgotten", as after a restart.
So shards should move seldom. After a restart of the gateway or the master they moved for each worker that rejoined. Now `Roster`
gives no seats until all are ready, or for 60 s (a guess), and `Driver` gives all executors up together when the master goes.

**How errands travel.** Protocol Buffers for them would have repeated every summation and every kind of evidence. Java's
serialization needs a marker on each, and cannot carry `Optional`. Kryo copies fields and asks nothing of `site`. The risk is a
field that cannot be copied, and the first test found one, an `AtomicBoolean`. The answer was still right, since the gateway
took the lap itself. So `SiteTotalTest` also demands that the gateway took none.

**Checked by** `SiteTotalTest`, which compares verdicts and cells on 1, 3 and 8 shards with the embedded scan's. Once, the
ordinary suites were also run with three workers each at two sites: the examples, refusals, partners, traffic and accuracy
tests (113 passed), and the privacy tests (270 passed). One more privacy test failed, rightly: it searches for a site's rows
outside the site's folder, and found them on its worker's disk. In all those runs the gateways took no lap.
