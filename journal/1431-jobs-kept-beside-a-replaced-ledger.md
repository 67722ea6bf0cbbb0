# L1: jobs are kept beside a ledger that is replaced

Component: ledger. Status: current.

[1302](1302-what-the-comparison-cannot-reach.md) left two ways to lose a job, both after an earlier release had spoiled some ledgers. A right ledger that was far behind got a wrong snapshot.
And an outvoted leader could accept, in its last seconds, a job that the others took for a repeat.

**Options.** Giving the jobs before the snapshot is installed deadlocks when the third coordinator is down. Giving again just before an outvoted ledger stops only makes its last seconds shorter.
Keeping the jobs on the disk, and offering them after catching up, needs no commit until one is possible, and serves both cases (`KeptJobs`).

**Design.** `Salvage` already turns a snapshot and a log into one snapshot, with checksums, and links the packs in place of copying them. So a batch of kept jobs is such a snapshot with fewer rows,
and there is no new format. Its image is named after the entry that must be applied before it is offered. Otherwise a crash before the installation would compare the batch with the very ledger that it came from, and delete it.

**A wrong guess.** We meant to compare the snapshot with the follower's table of jobs. But the commit index is not stored, so a follower that has just started has applied nothing of its log, and the jobs are only there.
Nor may the whole log count: a deposed leader's uncommitted submissions would then appear in sound ledgers. A submission in the log counts if it, or a later one, was started, was failed or is in the snapshot.
Each of those follows only a commit.

**Sound ledgers pay little.** They read their unapplied log once for each snapshot that they receive, and write nothing. Jobs that are past their 30 days by the snapshot's clock are left out, or a follower
that was down for a day would bring a day's jobs back. Those that an earlier release forgot by count or size may come back, which does no harm.

**An unfinished job** comes back as failed, and only if every coordinator says that it has never heard of it. With one wrong ledger as the leader, the third may hold its result, and two failures would outvote that.
That answer was at first given too early ([1434](1434-unknown-too-early.md)).
One that was never started gives up its request id, so that a retry of a submission that got no answer runs.

**What remains.** A job that was acknowledged and never started, at the very end of the log of the one right ledger, is the same bytes as a submission that was never committed. It is not brought back.
A submission that was never acknowledged may still appear, if a wrong ledger holds it.

**Tests.** `StateComparisonTest.theJobsThatOnlyALedgerFarBehindStillHasAreKept`, from the log and from a snapshot, with the third coordinator down, and the test after it.
`CatchUpTest.entriesThatNeverCommittedDoNotSurviveUnderASnapshot` now checks that nothing is kept of an uncommitted submission.
