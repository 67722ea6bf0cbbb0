# A stuck site that scans for others

Component: joins. Status: current.

Bug H15, the part that [1012](1012-a-stuck-site-ends-its-try.md) left.

**How it showed.** A site that was stuck in a masked product held the build and its peer's memory for as long as it scanned for other jobs.

**Cause.** Any row that the site read counted as the try's progress, since its own pass might be waiting its turn.

**Fix.** Other jobs' rows count only while the `Evaluator` holds a step of that very attempt. There it waits in the same fair queues as any job.
Before and after, only the try's own rows and messages count.

**Tests.** `SlowExchangeTest.aStuckSiteGivesUpThoughItScansForOthers`. `aSiteThatScansMayBeBusyForTwelveMinutes` had the same set-up and the opposite
verdict. Its pass now really waits in the scan, for the same twelve minutes.

**Cost.** Nothing. A step that the scan itself lost would still wait, as would any other job's.
