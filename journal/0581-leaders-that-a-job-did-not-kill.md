# Leaders that a job did not kill

Component: jobs. Status: current.

**Bug H11.** If 21 leaders in a row died before the sites had rebuilt a loop's vector, the job failed with `LIMIT_EXCEEDED`.

**Cause.** Every leader under which a job stored no reply was held against it, though it had only waited. And each new term freed the vectors.

**Fix.** After two such leaders, one counts only while the job computes something that no leader has survived
([recovery](../docs/recovery.md#leaders-that-keep-dying)). The count is raised in the ledger before the job goes on, so a job that kills its
leader at once is still failed after 20. Leaders lost during a replay have a limit of their own, of 100. From its third attempt a job is carried on even
while it waits to pin. A new term now cancels an attempt's step, and leaves its values: they are named by lineage, so they cannot be stale.

**Test.** `RetryLimitsTest`, `JobLimitsTest` and `PassingFaultsTest`.

**Cost.** A job that is being watched waits up to half a second for the ledger, usually twice under each leader. A leader that dies in the half
second after the replay's end is still held against it. The values of an attempt that is not resumed stay for up to a minute. A recovery piece has two new fields.
