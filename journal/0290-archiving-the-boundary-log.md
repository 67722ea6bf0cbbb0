# An archive that the site never depends on

Component: operations. Status: current.

**Problem.** The log only grew, and a start compared both copies whole. An operator who moved the oldest file away found that the
site would not start: "line 1 of the boundary log is lost from both".

| Option | Verdict |
|---|---|
| Compress sealed segments in place, always | Outside checkers read `*.jsonl` from line 1, and would break on any site that had written 8 MiB. Not built |
| A command for the operator to schedule | It races with a starting site, which restores to one copy what the other still has. Not built |
| A record of how far the log is archived, which the start trusts | One flipped digit in it would license deleting segments that no archive has. Not built |
| A format that drops `prev` and `crc`, which can be computed again | Smaller, but an auditor would need our code to read it. Not built |
| The site gzips old segments into folders that its operator names, and keeps no record of it | **chosen** |

**No state.** The archiver takes every segment but the newest two, merges the two copies, writes the result to each archive that lacks it,
reads it back, and only then deletes. After a crash it does the same again. A state disk that is restored from a backup brings back old
segments, the last of them cut short. They are dropped once the archive is seen to begin with the same bytes.

**No new seal.** The first line of each segment already holds the hash of the last line before it, and the anchors vouch for the newest.

**What was removed.** The start no longer checks that segments follow one another from line 1. That check was weaker than it looked: it
missed a segment that was gone from the middle of both copies. A site needs only the head of the chain, and the audit is what shows a
gap. For the same reason an anchor older than every line in the log no longer stops the site. One beyond the head, or one that names a
line with another hash, still does.

**Measured.** The largest lender's log of a burst on the stand-in went from 4,261,709 to 1,079,657 bytes, a ratio of 3.9. A line holds three
hashes, which no compressor shrinks. An audit of 284,446 lines, three segments of them archived, took 3.5 s on a busy machine.
`test_log_archive.py` kills a site twice while it archives under load. `LogArchiverTest` starts from the state after each step.
