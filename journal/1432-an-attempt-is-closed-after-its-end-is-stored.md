# H27: an attempt is closed at the sites after its end is stored

Component: jobs. Status: current.

The cure that [1359](1359-a-version-given-up-before-the-result.md) proposed. The driver closed an attempt when its script ended, so a leader that was lost before its commit had already given up the pinned versions.

**Fix.** The `RecoveryLog` opens an attempt, and now closes it too. `Attempt` does that after the job's result or failure is committed, or before it begins anew.

**Moving the close was not enough.** A commit that fails tells its writer at once, and the hub learns that the term is over up to 50 ms later. A close in a `finally` would reach the sites in between.
So an attempt that is left to the next leader is not closed at all. The hub forgets it when it steps down, and the sites drop it when no leader renews it.

**The other option** was for the sites to keep a closed attempt's version for some seconds. That needs a guess at how long a disk can stall.

**Tests.** `ResumptionTest.aRunWhoseResultWasNeverStoredCanStillBeResumedAtItsVersion` now runs the real driver. `FailoverTest.anAttemptIsClosedAtTheSitesOnlyByTheLeaderThatStoresItsResult`.

**Cost.** The sites hold a job's vectors for one commit longer. That was not timed.
