# G17: a restored job used its stamps again

Component: ledger. Status: current.

**Found by** an independent model-run test of backup, restore and the operator's procedures.

**How it showed.** A job that was unfinished in a backup completed in attempt 2, and after a restore in attempt 2 again, on another version. The site's log had one stamp twice.

**Cause.** Attempts and resumptions are counted in the ledger, so a restore takes the counts back.

**Fix.** The first leader after a loss moves each unfinished job to a new series of a hundred attempt numbers (`AttemptSeries`). The series is the second in which its term began, modulo eight months. The limit on attempts counts within a series.

**Tests.** `AttemptSeriesTest`, which restores one backup twice.

**Cost.** Such a job starts again on the current data, shows an attempt number of up to ten digits, and counts as running while it waits its turn.

**Rejected.** Skipping a fixed number: a second restore of the same backup would skip to the same place. The term in each stamp: it changes the log's lines, which auditors' tools read.
