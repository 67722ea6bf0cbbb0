# L11: a follower never caught up under load, and broken transfers filled its disk

Component: ledger. Status: current.

**How it showed.** After 182 s and 747 MB, a follower still lacked a ledger of 200 MB, and had 117 MB of litter.

**Cause.** The leader cut its log at each snapshot, so the entries after a transfer were gone when it ended. A broken link began it again, in a new folder that nobody deleted.

**Fix.** `SnapshotHolds` puts off the leader's next snapshot from the start of a transfer until that follower has all that is committed, and a snapshot
spares the entries that a follower just behind it still needs. A chunk that fails is sent
again, and a repeat gets the same reply. The follower deletes a transfer that has been given up, and all of them when it starts.
A large call may outlast its 5 s, down to about 100 kB/s, while the peer answers other calls.

**Test.** `CatchUpTest.theLeaderKeepsWhatAFollowerNeedsUntilItHasCaughtUp`.

**Cost.** The leader's log grows during a transfer, within the bounds in `docs/limits.md`, and expired results stay on its disk that long. The messages are the same.
