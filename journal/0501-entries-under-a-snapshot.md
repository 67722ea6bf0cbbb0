# L1: entries that never committed survived under a snapshot

Component: ledger. Status: current.

**How it showed.** After one partition and one lost disk, five acknowledged results answered 404, and 38 submissions that never committed were jobs.

**Cause.** A follower that is sent a snapshot must discard its log, unless the log holds the snapshot's last entry. Ratis keeps any segment that ends
after the snapshot. A deposed leader so kept its own entries under it, and replicated them as history when it led again.

**Fix.** We read the transport against figure 13 of the Raft paper. `SnapshotReceiver` now keeps its rules:

- A log that holds the snapshot's last entry is kept, and nothing is transferred.
- Any other is truncated at the snapshot's index, after which Ratis discards all of it. Truncating at the commit index would be wrong: the entries
  between may have been committed on this disk's word, and the installation may still fail.
- The new files are synced, and the image is read, before the old snapshot goes. Ratis did neither.
- Votes, appends and chunks are answered one at a time. While it loaded a snapshot, Ratis would have voted as if it had neither that nor its log.
- `Replicator` builds its own requests. At the snapshot's index it takes the term from the snapshot, and it never names a commit index beyond what it sends.

`StartupCheck` applies the same rule to what a crash or an earlier release has left. It also sets aside a log that was fed such entries, which shows as a
change of term without the entry that every leader begins with. A ledger that was fed them and has since taken a snapshot over the place is the subject of `0922`.

**Tests.** `CatchUpTest.entriesThatNeverCommittedDoNotSurviveUnderASnapshot`, `StartupCheckTest`, `SeededElectionsTest.norWithSnapshotsAndDamagedLogs`.

**Cost.** A start reads the log and the image twice. No format or protocol changed.
