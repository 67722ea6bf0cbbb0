# L1: transfers that never ended, and restored jobs that set the ledgers apart again

Component: ledger. Status: current.

Found by a second reading of [1111](1111-ledgers-that-differ-share-their-results.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An outvoted ledger went on serving and voting for good | It held a job that no ledger had in full, as a transfer leaves one if its giver loses its disk. It offered that job again and again, and waited for the others to have all of it | Only whole jobs are offered | `StateComparisonTest.aJobThatNoLedgerHasInFullDoesNotKeepAnOutvotedOneServing` |
| The same, where a piece of 1.5 MB takes over 4 s to commit | Each piece had 4 s whatever its size, and a failure starts the job from its first piece | A piece gets the time of 100 kB/s besides, as any large call between coordinators does | `ResultTransferTest`, on a simulated wait only |
| Ledgers that had become equal would differ again after up to 30 days, and bring the expired job back | A restored job's retention began anew only where it had been lacking | Every `Restore` begins it anew in every ledger that has the job | `JobTableTest.aRestoredJobIsKeptAsLongWhereItWasAsWhereItWasLacking` |

**On real processes.** The previous release ran the case of L1 and then took a snapshot, which left one ledger without six acknowledged results, one of them of 8 MB. After the
upgrade all three coordinators gave the six as they had been. They also did when that ledger had been copied to a second coordinator, whether or not the odd one led, and when all three were killed
during the transfer. A job that is partly restored answers 503.

**What remains.** The wrong ledger had also run 38 submissions that were never committed or acknowledged. Such jobs have ended, so they are restored with the rest, and their analyst sees them.
Giving those 38 took 9 s, in which the odd ledger served. If the giver's disk is lost in the middle of a job, that job answered 503 until it expired, and [now fails](1301-a-job-that-no-ledger-has-in-full.md).

**Cost.** A restored job counts as recent for 7 days, and so against its analyst's share, in every ledger.
