# K40: Jobs that wait on a broken link between two sites fail late if all are suspended

Component: jobs. Status: current.

Noted when suspension was built ([1701](1701-suspending-jobs.md)), and seen by an independent model-run test of overload: a suspended masked job was still open at 227 s.

**Cause.** A build ended with its last waiter. Nobody then tried the link, the outage lapsed after 40 s, and its two minutes began again.

**Fix.** If a job is suspended during such an outage, its builds go on until they end or its attempt closes. Once the pair is given up, its jobs count as about to fail, and are started out of turn for one last try.

**Test.** `MaskedTriesTest.anOutageIsTimedWhileItsOnlyJobIsSuspended`.

**Cost.** The sites may finish a product for a job that is suspended.

## The rest

- A suspended job that had all its replies failed if one of its sites was lost. Now it fails unseen only if a round trip to that site was open, or it has had no answer yet. Otherwise its replay decides
  (`OutageTest.aLostSiteCountsOnlyAgainstTheSuspendedJobsThatAreKnownToNeedIt`).
- That replay, like one as far as a masked product, was late by its wait for memory. A job with an unreachable site or pair now gets memory ahead of all priorities
  (`JobLimitsTest.aJobThatMayNotNeedItsLostSiteGetsTheMemoryToFindOut`). The jobs that it displaces pay with a replay.
- A revoked partner showed as unreachable, with no hint of why. Both hints now name a revoked or expired certificate among the causes. They do not say which it is: a caller whose certificate is refused has not proved its name.
