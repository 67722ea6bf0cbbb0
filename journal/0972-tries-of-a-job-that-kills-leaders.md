# The tries of a job that kills leaders

Component: jobs. Status: current.

**Bug H1, still open in part.** A job that meets an `OutOfMemoryError` fails at once. One that kills its leader in any other way gets over 20
tries. If the leader dies inside a round trip, after the ledger has been told that the job waits, that try is not counted at all
([0581](0581-leaders-that-a-job-did-not-kill.md)). No script is known that does either.

**Why the limit stays.** The ledger does not say why a leader died. Every job that was computing is counted alike, so a limit of a few would fail
the culprit's neighbours with it, and would bring H11 back for jobs that compute at the coordinator. A cure must run the suspects one at a time, as
a site does. That was not built.

**Test.** `RetryLimitsTest` has one that is expected to fail.
