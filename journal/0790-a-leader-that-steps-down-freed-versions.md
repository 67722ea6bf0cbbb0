# A leader that stepped down freed its jobs' versions

Component: jobs. Status: current.

**How it showed.** In an independent check, a leader whose disk refused writes gave way without dying. A site that had published 25 s earlier deleted the version that
20 running jobs had pinned, and the next leader began them all again. The answers were right.

**Cause.** Stopping a job closes its attempt at the sites, and the leader's term was still their fence.

**Fix.** Once its term has ended, a leader closes nothing. The next one frees what it does not resume, as after a crash.

**Test.** `GatewayTest.aLeaderThatStepsDownLeavesItsAttemptsVersionsPinned`.

**Cost.** Sites hold a deposed leader's kept values until they hear from the next, or for 30 s.
