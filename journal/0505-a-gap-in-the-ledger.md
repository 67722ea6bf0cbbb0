# L5: a coordinator with a gap in its ledger voted, and hung all once elected

Component: ledger. Status: current.

**How it showed.** One bit flipped in the oldest segment, or the image was missing. The node voted and acknowledged, applied nothing, and as leader kept the others from an election.

**Cause.** Only the log's end was compared with the mark. Ratis deletes a segment that it cannot read, and a missing image made the node delete its packs.

**Fix.** Before Ratis opens anything, `StoredLedger` requires every entry from the snapshot to the log's end. A gap sets the ledger aside, packs and all,
and the node catches up before it votes. A crash between the two renames of an installation brings the old snapshot back.
`ProgressWatch` restarts a leader that for 30 s stores none of its entries, applies none that are committed, or gets nothing to any follower.
A leader that cannot read an old entry takes a snapshot, and sends that.

**Tests.** `CatchUpTest.aFollowerWithoutItsImageCatchesUpBeforeItCounts` and `aLeaderThatAppliesNothingGivesWay`, `StartupCheckTest`, `ProgressWatchTest`, and the seeded elections.

**Cost.** A node with a gap fetches the whole snapshot. A leader whose disk stalls for 30 s is replaced.
