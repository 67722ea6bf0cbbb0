# A leader that was stopping kept up its heartbeats

Of the kind of H6. Found by [the second check](1000-a-second-check.md).

**How it showed.** A leader's disks did not answer for 101 s. Nobody else led in that time, and every job stood still.

**Cause.** The leader noticed after 30 s, and began to stop. But a part that closes before the Raft server was waiting for the disk, so the heartbeats went on and no other coordinator stood.

**Fix.** The first thing that `Replica.close` does is to end all calls to its peers, which needs no disk. The order of the rest no longer matters to the others.

**Test.** `StuckLeaderTest`.

**Cost.** Nothing. Such a stall still stops all jobs for the 30 s that it takes to notice, and an election.
