# L1: an unfinished job that only one ledger knows

Component: ledger. Status: current.

What [1111](1111-ledgers-that-differ-share-their-results.md) left of a bug that an outside reviewer found.

**How it showed.** The previous release had spread a wrong state to two ledgers. An acknowledged job that had not ended was only in the third, which was
outvoted and set aside. The job then answered 404.

**Cause.** Only ended jobs were given to the others. An unfinished one looks exactly like a submission that was never committed, which must not run.

**Fix.** It need not run: a job may also end as failed. Before a ledger gives its results, it asks those that differ which of its unfinished jobs they have never heard of.
It has the leader commit a `GiveUp` for each that none of them knows. The job then has ended here, as `INTERNAL` with the advice to submit it again, and is given like any other.

- Only jobs that were unfinished at the digest's entry are asked about. The peers have applied that entry, so a job that is merely new to them is not failed.
- The failure goes through the log before the transfer. So if the odd ledger leads and completes the job first, the result is what is given.
- A job that one of the differing peers knows is left alone, since that peer may have its result.

**Tests.** `StateComparisonTest.anUnfinishedJobThatOnlyOneLedgerStillHasFailsAndNoOtherDoes`, and two in `JobTableTest`.

**Cost.** A new kind of entry and a new call between coordinators, in protocol version 3. Neither occurs while the ledgers agree. An empty report now stands for this failure.
An unfinished submission that was never acknowledged, and that only a wrong ledger holds, now shows as a failed job.
