# Trying to lose a result from the ledger's database

Component: ledger. Status: current.

**Question.** Can the ledger of [1545](1545-the-ledger-in-a-database.md) and [1546](1546-migrating-ledgers-that-differ.md) lose an acknowledged result?
And are the tests that were replaced with it as strict as before?

## Trials

Real processes, on an overloaded machine. Three clients kept storing distinct results of 8 kB to 1.8 MB. After the upgrade and the restore every result was fetched and compared
bit for bit. After each other step the last 15 were, and every acknowledged job's row and files were looked for on every disk. Each trial ran once.

| Three coordinators | Outcome |
|---|---|
| Rolling upgrade from builds of `0783a52b`, `46d2fcaa` and `0d91b810`. Each migration was killed at another stage, and in one the writes failed | 173, 224 and 267 results, all whole |
| An emptied follower is refilled. It is killed among the files, the leader among the chunks, and all three as the snapshot is swapped in | 968, all whole |
| A backup is killed, then its coordinator during another, then each of three restores | 995, all whole |
| Writes fail beyond 100 kB at the leader, and beyond 2 MB and 0 bytes at all | 210, all whole |
| One is down. Another's `state_dir` and `mark_dir` are rolled back, and the leader is killed | **Acknowledged jobs are lost** |
| The same, with that `mark_dir` deleted, as the manual demands | No leader until the third is back. 192, all whole |

The loss is the limit that [the manual](../docs/operations.md) already states: no peer that was up had seen the later mark. The former leader was outvoted, and its ledger went to `damaged-1`.

A lone coordinator of `46d2fcaa` went through the upgrade, the failing writes, three kills, the backup and the restore, and lost nothing.

Not tried: a disk that is really full (the limit was on a file's size), a loss of power, a damaged write-ahead log, and restoring different backups.
The old ledgers were too short to have snapshots.

## Three replaced tests were weaker, and each hid a fault

| What the test no longer asked | Fault | Mend |
|---|---|---|
| That a lone coordinator survives a damaged image once its log is gone | One byte of the database's first page cost every job | That page holds only the schema, so `Salvage` reads a copy with a new ledger's first page |
| That a whole job behind a damaged entry is kept | `Salvage` stopped at the gap | It shares the migration's rules, in `LogGaps` |
| That no job is failed while another ledger may hold its result | An inherited job could be `FAILED`, and later `COMPLETED` | Failures wait until every coordinator has given its results |

`VACUUM` makes tables before indexes, so the schema now has that order too. Otherwise a restored ledger's first page would differ from a new one's. Reading the
file's leaf pages directly would also survive a damaged inner page, but would be a second reader of SQLite's format. That loss is now among the limitations.

Rows whose head is lost get the whole log applied again. So a `Start` that changes nothing does not count as a fresh attempt, or its pieces would be added twice.
`Age` is skipped, or jobs would be forgotten early.

## Left as it is

- A lone coordinator has no second copy of a result that is still in its log.
- Importing a job waits 4 s for its commit, however large it is. It is offered again, but no test has a slow link any more.
- From reading only: a job that expires during a backup can lose its files first. The backup reports nothing, and its restore lists the job as damaged.

**Wrong guess.** `JobTable.flush` checkpoints twice on one connection while another writes. That is the pattern of a race that corrupts databases in SQLite before 3.51.3.
The driver is 3.53.4, so it is safe, and must never be an older one.
