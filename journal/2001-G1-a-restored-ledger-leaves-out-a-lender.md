# G1: after a restore or accept-loss, jobs completed without a lender

Component: ledger. Status: current.

**Found by** an independent model-run test of backup, restore and the operator's procedures.

**How it showed.** A ledger was restored from before a lender joined, or before it published a dataset, and started while that lender was down. A job completed with 200 rows and a mean of 103, for 800 and 704.

**Cause.** The backup brought back `federation/founded` and the old announcements, and the leader took a missing announcement to mean that the site held nothing.

**Fix.** A restore or a partial salvage leaves a mark (`HistoryLoss`). `LeaderHandoff` writes that mark with `founded`, and beside each announcement. Those that have another mark do not count, so the consortium is founded again:
a job on all sites gets 503 or waits, and fails by name, until each has spoken. A site that has spoken once stays known to later leaders. The old announcement still serves as a witness against a site's old disks. The recorded silence is not inherited.

**Tests.** `MembershipTest.aRestoredLedgerRunsNoJobUntilEachSiteHasSaidWhatItHolds`.

**Cost.** After a restore, one site that is down holds up every job that does not name its sites, even on datasets that it never had.

**What remains.** If the settings are as old as the backup, nothing at the coordinator knows of a lender that joined later. Its calls are turned away, and logged.
