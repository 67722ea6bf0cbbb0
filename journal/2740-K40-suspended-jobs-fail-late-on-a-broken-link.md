# K40: Jobs that wait on a broken link between two sites fail late if all are suspended

Noted when suspension was built ([1701](1701-suspending-jobs.md)), and seen by an independent model-run test of overload: a suspended masked job was still open at 227 s.

**Cause.** A build ended with its last waiter. Nobody then tried the link, the outage lapsed after 40 s, and its two minutes began again.

**Fix.** If a job is suspended during such an outage, its builds go on until they end or its attempt closes. Once the pair is given up, its jobs count as about to fail, and are started out of turn for one last try.

**Test.** `MaskedTriesTest.anOutageIsTimedWhileItsOnlyJobIsSuspended`.

**Cost.** The sites may finish a product for a job that is suspended.

**What remains.** Such a job must replay its script as far as the product before it fails, so one that also waits for memory is late by that wait.
A suspended job that has all its replies still fails if one of its sites is lost, since only the replay could tell that it needs no more. A partner whose certificate is revoked still shows as unreachable.
