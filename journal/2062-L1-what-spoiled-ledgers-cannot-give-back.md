# L1: what ledgers that an earlier release spoiled cannot give back

Component: ledger. Status: current.

**Found by** a model's review of the journal, which did not say whether `InheritedJobs` had closed the remainder. This is by reading, and no code changed.

| Remainder | Today |
|---|---|
| An acknowledged job that never started, at the end of the only right log, is not brought back | Closed. The migration keeps all that the old log held, and offers it to every coordinator |
| Unfinished jobs come back failed, and a submission that was never acknowledged may appear | These are one fact. The old logs did not store which entries were committed, so the two are the same bytes. Running both could run a request twice, and dropping both loses a job. Failing both keeps promise 4 |
| Two ledgers ended a job differently | An id can have one outcome, and both were given out before the upgrade. The majority's stays, and the other is kept in `damaged-N` |
| All three differ | Nothing in them says which is right, so each logs an error and none is set aside |
