# K38, K44, K48 and H26: leads that were checked, and changed no code

Component: testing. Status: record.

These came from model-run readings of the journal and the manual. They were checked by reading the code again. None was run on a cluster.

| Lead | What was found |
|---|---|
| K38: a site stopped unexplained in [1911](1911-runs-of-the-promise-checks.md) | The product sends SIGTERM to a node only in `cluster down`, and only to a process whose command line names that cluster's folder. So a stale process id of ours is ruled out. It stays unexplained |
| K44: no leader until an operator acts | In each case the coordinators that are left cannot prove that they have every confirmed result. To go on would break promise 4 |
| K48: an inherited job waits only 4 s for its commit | A timeout is logged, and `InheritedJobs` offers the jobs again. The lead's other parts, on the scan's lanes, SQLite's version and the searches for rare values, were not followed |
| H26: new jobs queue while two sites are down | Only the manual still said so. `FairQueueTest.aJobThatNeedsNeitherOfTwoMissingSitesStarts` holds the queue to the opposite |
| An attempt that stays queued under a new leader loses its version | It does after a minute, as `ResumptionTest` asserts. If the site has published meanwhile, the job starts a new attempt. It does not fail or mix versions |
| A submission that is sent again is planned first | `Jobs.accept` looks the id up before it plans |
