# What the ledger keeps, and whom to believe

Component: ledger. Status: superseded in part by [1545](1545-the-ledger-in-a-database.md).

**Problem.** Results run from 3 KB to 64 MiB. They must outlive the log without living on the heap. And a
coordinator that has been deposed, and does not know it yet, must not say that a job is missing or still running.
These choices were reasoned, not raced against each other.

**Entries.** A job is three: accepted, started, ended. Outputs over 1.5 MiB go ahead in further entries. Each
entry carries its tenure's term, and is void if another tenure has begun. A new attempt drops what the last one
left. The first end is the only one.

**Storage.**

| | Why not |
|---|---|
| Results on the heap, and in each snapshot | memory and snapshots grow with every result |
| A file for each result | a sync for each file; a snapshot travels a file at a time, at a round trip each |
| Append to a pack file, and seal it at the next snapshot | **chosen** |

A snapshot is a small index and the names of the packs, so a result is written to a pack once. Each piece has a
CRC-32C. A damaged piece is never served, and since `0107` it is mended from a peer.

**Retention.** A snapshot is taken every 4,096 entries, and the log before it goes. An ended job is kept for 30
days, or until 100,000 jobs or 64 GiB have come after it. Its request id goes with it. A pack is deleted when no
job is left in it. With retention set to ten jobs, 100 MB of results left under 45 MB on disk.

**Reads.** An ended job never changes, so any coordinator that has caught up serves it. Any other answer, 404
included, comes from the leader, after an empty entry has committed. Readers that wait together share one. A
lease would save that write, but trusts clocks across a pause. A lone coordinator skips it. With the check
removed, `FailoverTest.aLeaderThatIsCutOffAcknowledgesNothingAndDeniesNothing` fails.

**No retries.** A write that fails ends the tenure. The next one, even on the same node, starts from what the
ledger holds. That leaves one path of recovery, and every restart tests it.
