# H6: a stalled leader falls silent at once

Component: ledger. Status: current.

What [1031](1031-a-stopping-leader-kept-its-heartbeat.md) left.

**How it showed.** A leader's disk stalled just as it started a queued job, and nobody else led.

**Cause.** The heartbeats ended only when the coordinator closed its replica. On the way there it read its settings, closed its API and joined the
ledger's watcher, and each of those can wait for the disk, or for a lock whose holder does. And a leader that stalled while it took up its term had no
write outstanding, so no stall was ever noticed.

**Fix.** Nothing has to be closed any more. Every call to a peer first reads four flags, and no lock: that a stall was noticed, the log has failed, the
ledger was outvoted, or it is closing. The first is set before the message about it is logged, and stays set. A leader that neither takes up its term nor
replicates anything for 30 s now counts as stalled too. A coordinator that has fallen silent gives no digest, for the reason in [0960](0960-only-a-voter-outvotes.md).

**Tests.** Three in `StuckLeaderTest`. On real processes, another led 35 s after the leader's syncs stopped returning. When the writes to its pack did, under
40 jobs at a time, it took 38 s, and every job completed.

**Cost.** Nothing. A stall still stops all jobs for the 30 s that it takes to notice, and an election.
