# The ledger's rows in SQLite, and its large results in files

Component: ledger. Status: current.

**Problem.** All rows were on the heap, and a snapshot wrote them all as JSON every 4,096 entries. That fixed the limit at 100,000 jobs, which a steady
stream reached in about ten minutes, while its rate fell from 219 to 117 jobs a second.

**Decision.** Each entry is one SQLite transaction, with the entry's index in it. Commits are not synced, since the log has the entry. Every two seconds another
thread checkpoints the database, and only then cuts the log. So the database is its own snapshot. Ratis's automatic snapshots are off, which also ends
our returning a false index from `takeSnapshot`. RocksDB was not tried: nothing measured spoke against SQLite.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is a file safe? | The leader sends a follower the files before the entries or the snapshot that name them. A log that reaches a mark then implies its files, and `RecoveryGuard` is unchanged | Copying to any majority, and letting followers fetch the rest: an entry and its file could be on different majorities, and the guard would need a second floor |
| What is a file? | A piece of 128 KiB to 1.5 MiB | A whole result: reading a range could not be checked against the hash |
| How is a follower refilled? | `VACUUM INTO` a copy while entries go on. The sender checks it | Checking at the receiver: that takes minutes, inside one call |
| SQLite has no checksums | A hash in each row, the sum of all in the head row, and a twin for each index that can say "no such job" | Its checksum extension is not in the driver's build |
| Retention as a setting | The leader's value travels in `Age`, which forgets at most 200 jobs | Each coordinator's own value: their states would differ |
| Damage found while running | Give way only if the others are a sound majority | At once: two flipped bits on two disks would stop the consortium |

**What stayed, against the plan.** A leader must still keep its log for a follower that is being refilled (`FollowerNeeds`), though no snapshot is put off any more.
And a lone coordinator still has a `Salvage`, now of rows: without it one flipped bit in an index would stop it for good when that job expired.

**What it costs.** A lone coordinator has lost its spare copies. Recovery logs pass through the write-ahead log, so they are written three times and not twice.

**Wrong guesses.**

- The background check first ran SQLite's `integrity_check`. On 2 million jobs that takes a core for minutes, and the rate fell to 71 to 84 jobs a second, against 112 to 162
  when empty. It now reads 16 rows at a time, and keeps a partial sum that later writes correct.
- The leader took the entry at which it had opened its database for the start of its log. After a cut, an empty follower was then never sent a snapshot. Two old tests caught it.
- The file shrank only when entries came, so an idle ledger kept the room of ended attempts' replies.

**Tests.** `JobTableTest.noFlippedBitInTheFileChangesAnAnswer` flips a bit in every byte of a small database that is not zero.
[1547](1547-two-million-jobs.md) has the figures.
