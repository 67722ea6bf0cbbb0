# L1: what the comparison of ledgers cannot reach

Component: ledger. Status: superseded in part by [1431](1431-jobs-kept-beside-a-replaced-ledger.md).

*Superseded in part by [1431](1431-jobs-kept-beside-a-replaced-ledger.md): the first two cases are mended.*

**Bug L1, still open in part.** Found while mending [1300](1300-an-unfinished-job-that-one-ledger-knows.md). Each case needs a ledger that the previous release spoiled.

**A right ledger that is far behind.** Digests are compared only for the same entry. If two wrong ledgers run on until they have cut their logs, the right one gets their
snapshot when it starts, and the jobs that only it had are gone. `StateComparisonTest.aResultThatOnlyALedgerFarBehindStillHasIsKept` shows it, and is expected to fail.

The cure would be to give, before a snapshot is installed, the jobs that it lacks. We worked that through and did not build it, because it would put sound ledgers at risk.
Giving takes a commit. If the third coordinator is down, the leader can commit nothing until this one has installed the snapshot, so each would wait for the other.
And the previous release forgot jobs by count, size and wall clock, so a snapshot may lack a job for a good reason. Every late starter would bring those back.

**The seconds in which an odd leader still serves.** It may accept a job under a request id that only the others know to be used. They take that for a repeat, so the new job's id
is lost with the odd ledger, unless the job ends before the transfer. The request id still leads to the earlier job.

**Submissions that were never acknowledged** are still restored, if a wrong ledger holds them. Nothing on the disks tells them from acknowledged ones, so the choice is between showing
both and losing both. A submission that got no answer may always have been accepted.
