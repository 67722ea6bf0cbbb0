# H27: a version that is given up before the result is stored

Component: jobs. Status: current.

*Mended in [1432](1432-an-attempt-is-closed-after-its-end-is-stored.md).*

Found by the independent check, when run 10013 was repeated after [1358](1358-heartbeats-from-a-stalled-log.md). The deadline was then kept, but the run failed D14. **It is still open.**

**How it showed.** Two descents began again under a new leader. Their answers were right.

**Cause,** from the logs of one of them. Its script ended while the leader's disk was stalled, so its result was never stored. The leader had closed the attempt at the sites all the same,
and a lender that had published meanwhile dropped the old version. The next leader could not resume at it.

**The cure, not yet tried,** is to close an attempt at the sites only once its end is in the ledger.

**Test.** `ResumptionTest.aRunWhoseResultWasNeverStoredCanStillBeResumedAtItsVersion`, which is expected to fail. It closes the attempt as the driver does, so that cure would move it to the driver's tests.
