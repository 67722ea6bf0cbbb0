# A worker's disk is a cache

Component: workers. Status: current.

**Problem.** Workers need blocks on their own disks, and any of them may come back with an old, torn or empty one.

**Decision.** The gateway keeps the master copy. A worker has a sparse file for each table, named by the table's SHA-256, with
each block at its own place. It fetches by that digest and the block's number, and checks a block against the table's CRC32C
every time that it reads it. Nothing records what is there and nothing is synced: a hole, a torn write and rot are the same miss.
The scan reads a checked copy, since the file itself could rot after its check (`0133`). That copy is dear. Doing without it was tried, and taken back (`0167`).

A SHA-256 for each block would let versions share blocks. It would take a further pass at import, and one inserted row moves
every later block anyway. A shared file system would be one more thing for a bank to run.

**Two copies.** Each worker also holds its neighbour's shard. Fetching is slow, so a lost worker must not cause any. Of a
16 GB table, on virtual machines whose network goes through their own cores:

| Blocks asked for at once | One worker | 4 workers, 32 GB | 8 workers, 32 GB |
|---|---|---|---|
| 1 | 86 MB/s | over 100 s | 80 s |
| 4, as now | not timed | 73 s | 55 s |

These include the start of the processes. After a restart with its disk whole, a worker was ready in 9 to 12 s.

The price is that the neighbour then has two shards, so a site with a worker down runs at half speed however large it is.
Smaller shards would spread that load, but every shard sends back its own sums for every rider. That was not tried. `0167` moves the bounds instead.

**The gateway as the last resort.** It has all the data and the same scan. So when no worker answers, or Spark gives a job up
three times, it takes the lap itself. A metric counts those laps, since they would otherwise hide a broken cluster.
