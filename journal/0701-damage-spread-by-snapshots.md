# A snapshot spread the leader's damage

Component: ledger. Status: current.

**How it showed.** In a run of random cuts, wipes and flipped bytes under load, one byte of a pack was flipped at one coordinator. It came to lead, and the other two lost their disks,
one after the other, before its next scrub. All three then had the damaged piece, and that result could not be read.

**Cause.** Packs were sent as they lay, and the receiver checked only that it had what was sent.

**Fix.** The receiver checks each piece as its pack ends, and takes a damaged one from its own disk or from a peer. If no copy can be reached it goes on, since
otherwise one lost result would keep it out for good, and the scrubber tries again.

**Tests.** `CatchUpTest.aSnapshotDoesNotSpreadTheLeadersDamageToAnEmptyDisk` and `aSnapshotDoesNotReplaceASoundPieceWithADamagedOne`.

**Cost.** A receiver reads each pack once more.
