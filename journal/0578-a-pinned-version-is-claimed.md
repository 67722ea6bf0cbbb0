# A running job claims its version

Component: jobs. Status: current.

**Bug H8.** A site published during a job, and then restarted or had no leader for three minutes. The job failed with `VERSION_UNAVAILABLE`.

**Cause.** After a restart only a step pinned the version again, and the job might be working elsewhere. And a step that found its version
gone handed the refusal to the script.

**Fix.** Each beat gives the version of each attempt that it names, and the site pins those for which it has no lease (`Claims`). A version that
is gone all the same starts a new attempt, at whichever step it is missed. The promise checker therefore no longer excuses
`VERSION_UNAVAILABLE` at a replaced site, and admits a new attempt there.

**Test.** `PassingFaultsTest` and `StampsTest`.

**Cost.** A beat has a new field, with one version for each running job. A leader that is paused for over three minutes still costs such a job a new attempt.
