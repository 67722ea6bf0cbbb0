# T35: The blame for a full heap was not saved

Component: jobs. Status: current.

Found by trying [3300](3300-T12-a-full-heap-failed-the-job-that-met-it.md) on real processes, with `-Xmx256m` and ordinary scripts. Each culprit made a 1,400 by 1,400 matrix from an aggregate, and took `cbind`, `solve` or `median` of it. The other jobs were loops of 100 to 300 turns.

| Coordinators | Culprits | Others | Culprits failed by name after | Processes that ended |
|---|---|---|---|---|
| 1 | 1 to 3, in six runs | 5 | 6 to 131 s | 0 |
| 3 | two of `median` | 12 | 98 s | 1 |
| 3 | one of `median` | 12 | 360 s | 4 |

Every other job completed, in its first attempt.

**Cause.** In the last run the collector's pauses ended the leader term, which interrupts its jobs. The culprit then met the error alone and was blamed, but the interrupt failed the sync of `suspects`, and the process ended.

**Fix.** `JobCounts.save` writes again after an interrupt. The sites' counts share that code. The test is `HeapSuspectsTest.theBlameOutlivesTheProcessThoughTheJobWasInterrupted`. It costs nothing.

**What is left.** Each coordinator counts for itself, and a death counts only once even against a job that runs alone, since a request may have filled the heap. So a culprit that fills it slowly can still end several leaders before it fails.

**Leads.** The range rule of `median` and `quantile` builds a map of all its input, which is not charged: that is what filled the heap slowly. By reading, a job's thread from an ended term can take the next term's run of that job out of `HeapSuspects`, and so lose a count.
