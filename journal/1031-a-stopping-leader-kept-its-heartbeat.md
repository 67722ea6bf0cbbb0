# A leader that was stopping kept up its heartbeats

Component: ledger. Status: current.

Of the kind of H6. Found by [the second check](1000-a-second-check.md).

**How it showed.** A leader's disks did not answer for 101 s. Nobody else led in that time, and every job stood still.

**Cause.** The leader noticed after 30 s, and began to stop. But a part that closes before the Raft server was waiting for the disk, so the heartbeats went on and no other coordinator stood.

**Fix.** The first thing that `Replica.close` does is to end all calls to its peers, which needs no disk. On real processes another then led after 36 s.

**Test.** `StuckLeaderTest`.

**Cost.** Nothing. Such a stall still stops all jobs for the 30 s that it takes to notice, and an election.

## What remains

The stop can wait for the disk before it gets there. `Ledger.close` joins the watcher, which needs the `Dispatcher`'s lock. That is held while a queued job is started, which needs
`JobTable`'s lock, and a write to a pack holds that. With the table's lock held by hand and one job queued, nobody else led within 20 s. The leader should fall silent as soon as the stall is noticed.
[It now does](1110-a-stalled-leader-falls-silent-at-once.md).
