# T33: A queued repeat waited for a site that it did not need

Component: jobs. Status: current.

Found by an independent model-run check of clients' records against the promises. It started only 126 s into the outage of a lender that had published its dataset after the first run.

**Cause.** `OutageWatch` asked about today's holders of a job's datasets. It did so too for a running job that had pinned others.

**Fix.** It goes by the sites of the first run, or those that the attempt has pinned.

**Test.** `JobLimitsTest.aRepeatOrAPinnedJobDoesNotWaitForASiteThatHasPublishedItsDatasetSince`.
