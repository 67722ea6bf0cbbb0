# L14: the log's folder was not synced before an acknowledgement

Component: ledger. Status: current.

**How it showed.** Only in a trace: a job was acknowledged from a new segment whose name no sync had covered.

**Cause.** Ratis syncs files, and not the folder that names them.

**Fix.** The mark moves before every message and every applied entry. `LogFolderSync` now syncs the folder first, if the open segment may have changed.
`state_dir`, `mark_dir` and the ledger's own folders are made durably.

**Test.** `LogFolderSyncTest`.

**Cost.** One sync for each segment or term, and one look at a file's name whenever the log has grown.
