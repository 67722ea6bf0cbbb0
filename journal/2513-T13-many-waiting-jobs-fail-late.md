# T13: Of thousands of jobs that wait for a lost site, many fail late

Component: jobs. Status: current.

Found by an independent model-run test of overload. Of 9,000 jobs that needed a killed lender, about 5,000 were still open after 135 s, and the last failed at 157 s.

**Cause.** A queued job needed a thread and two ledger entries to fail, and each start walked the whole queue.

**Fix.** The dispatcher fails the jobs that have never started directly, a thousand to an entry. A job that has started, or a repeat, still fails on its own thread, since its sites are those that it pinned and not today's holders
([T17](2517-T17-a-later-lender-fails-a-resumed-job.md)).

**Test.** `JobLimitsTest.queuedJobsFailForALostSiteWithoutBeingStarted`.

**Cost.** A new kind of ledger entry, `FailAll`. Such a job ends without ever having had an attempt.
