# Migrating ledgers that may differ, and restoring a backup

Component: ledger. Status: current.

**Problem.** Three ledgers of formats 1 to 3 stop at different entries, some never committed, and a fault of format 2 could leave them with different jobs under
the same snapshot. The repair protocol that mended this is gone.

| Option | Verdict |
|---|---|
| Fold each log into a snapshot | Takes uncommitted entries for committed. A coordinator that was down may then be ahead of the leader for good |
| Start empty, and let the first leader import its own jobs | A leader that dies halfway is followed by one that has Raft's right to lead, and not the jobs. Every job crosses the network before any is served |
| **Rewrite each entry under its own term and index** | Chosen. The marks stay true, any two coordinators can go on, and Raft decides what was committed |

`Replay` applies each old entry to a table, and writes the present entry that has the same effect. `Restore`, `GiveUp` and the old rule of retention all become `Import`.

That table, with all that the ledger held, is kept beside the new ledger. `InheritedJobs` offers its rows to every coordinator, and deletes it only when all lack nothing. So it no longer
matters how late the one ledger with a job starts, or whether a snapshot replaces it first. A piece that was damaged in one pack is filled from another coordinator's row.

**Left open.** If two ledgers ended the same job differently, the majority's stays, and the other is in `damaged-N`. If a leader that lacks a job accepts its request id again,
in the second before it is given the job, the first job is kept and the repeat is not. Recovery logs are dropped, since a new protocol version cannot resume them.

**Backup** copies the database in another process, and then the files. It first waits until the database reaches the marks of a majority, so a stale follower gives no backup in silence.
It first dropped running attempts' pieces from the copy. That was wrong: a coordinator that is restored alone replays the leader's log onto the copy, which must be exactly the state after its entry.

**Restore** deletes the marks. `RecoveryGuard` then needs every peer's position, so restoring one of three turns nothing back, and restoring all three needs no other switch.
