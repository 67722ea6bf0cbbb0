# A ledger has an id

Component: ledger. Status: current.

**Problem (G21, G25).** Raft orders logs by term, which means nothing between two histories. [3403](3403-G21-the-wrong-ledger-had-the-later-term.md) and [3600](3600-G21-late-consent-silence-and-the-clock.md) made the new history's term the time in microseconds,
which fails when the clock goes back. And old disks that the sites refused went on gaining terms, and kept two newer ones from serving ([3601](3601-G25-refused-disks-displaced-newer-ones.md)).
3403 rejected an id because it cannot say which ledger is right. It need not: neither may displace the other.

**Design.** Every call between coordinators carries the caller's `LedgerId`. Only a report is answered across ids.

- After a restore, or with `accept-loss`, the leader commits a random id (`IdChange`) before it serves. Only disks that hold its log ever apply that entry.
- A refusal by the sites does the same, with an id that is marked as retired. The three old disks may then elect as they like. Newer disks count them as empty, and are not asked about their marks' revisions, which ends both halves of G25.
- Empty disks take their peers' id. A mark under another id counts as lost. A lone coordinator does not start on a ledger that its mark does not name.

| Option | Why not |
|---|---|
| `--history NAME` on `restore`, and a command in place of `accept-loss`, as Ratis's group id | It is simpler inside, since all three are stopped. But every script that restores would break, and a name that is used twice brings G21 back |
| An id that follows from the backup | Two restores of one backup must differ |
| The id only in the database | A follower that is being refilled passes through old ids, and would be cut off half way. It is in a file, and the database only mends that |
| Retire only the leader's disk, by a file | The other two elect again, and the last is never judged. Its witnessed revisions would still discard a newer mark |
| Count every foreign peer as empty | Two given-up disks would then elect each other beside the one right disk. A foreign peer that is not retired counts as down |
| Let a follower with the old id catch up if its log is a prefix | Two histories use the same terms and indexes, so a prefix cannot be proven. It waits for its operator |

**A follower that lags** must not be taken for a given-up disk. So a coordinator answers to both ids until its peers have the change too, or for 15 s, and the leader goes last.

**Found on the way.**

- Two given-up disks did elect a leader in the first test. Their revisions matched the successor's receipts, as small numbers will. A receipt now names the id.
- The local cluster gave `accept-loss` to any emptied coordinator, also one of three that only had to catch up. That would now change the id while a peer is down, so it does so only if no coordinator has a log.
- With all three given-up disks back, only the sites can tell, and they compared leader terms, which come from the clock. A site is now told the progress with its `TermOffsets` added, which never goes back.

**Deleted.** `NewHistory`, Raft terms from the clock, and the second election after a consent.

**What stays.** A leader's own term is still the time at least, and a restore still gives up what the sites saw by that clock. A coordinator that is down for 15 s of a change must be emptied.
Old disks that no site has refused have the same id as the newer ones. If they gain terms while no site runs, one of them beside two newer ones must still be emptied, as the log says. Nothing is lost meanwhile.

**Tests.** `NewLedgerTest`, in which the given-up disks have the term 2^60, `OldLedgerTest` and `LedgerWitnessTest`. The tests that compared terms with the clock are replaced by ones in which the disks do come back.
