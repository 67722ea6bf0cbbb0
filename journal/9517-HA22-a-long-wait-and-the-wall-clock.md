# HA22: a long wait did not end after the leader's clock was set back

Component: jobs. Status: current.

**Found by** an independent model-run test. A job that could wait 125 s was still open after 207 s.

**Cause.** A wait gave up only once the job was older than its patience, by the wall clock.

**Fix.** It also gives up once it has itself lasted that long, by the monotonic clock. Under a wrong clock that is late by the 15 s before a job is set aside, and a new leader begins that count again.

**Test.** `SiteWaitTest`.
