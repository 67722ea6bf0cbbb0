# A disk that stops answering

Component: store. Status: current.

**Bug H6.** With a site's or its workers' disks stalled, jobs hung and the site counted as healthy. With every worker's disk full, each
pass waited 21 s before the gateway took it.

**Cause.** Heartbeats came from threads that touch no disk. The gateway sent tasks to workers that could store nothing, and remembered no failure.

**Fix.** `DiskWatch` holds the calls to a disk that have not returned: a block's read, a spilled page, a worker's files. It times those and not
the passes, since one block's arithmetic may lawfully take minutes. A slow disk always has some call overdue, so the wait begins anew whenever
the oldest call returns. After a wait of 5 s the site withholds its heartbeats and does nothing else, so a false alarm costs nothing, and
the 120 s rule does the rest: only a single call of over two minutes fails a job. A stalled log, or a link's thread that is stuck, silenced the site already.
`/health` tells of a stall after 30 s. A worker falls silent after 60 s, and its neighbour or the gateway takes over. A worker that keeps
failing to store blocks says so and gets no task, and after three failures of one batch the gateway scans for a minute.

**Test.** `PassingFaultsTest` (a stalled disk, and a slow one), `DiskWatchTest`, `LostWorkersTest`, and in `SharedScanTest` a busy pass that waits for no disk.

**Cost.** A set insertion for each block that is read. One call that never returns takes the whole site out, even for jobs that would not meet it.
When every worker's disk stalled, a job of 2 s took 68 s. A worker's heartbeat has one more field.
