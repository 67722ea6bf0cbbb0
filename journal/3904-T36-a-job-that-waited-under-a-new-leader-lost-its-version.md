# T36: A job that waited under a new leader lost its version

Component: jobs. Status: current.

A lead from the reading in [2808](2808-a-third-record-against-the-promises.md). It repeats in the simulation, and was not tried on real processes.

**Cause.** A new leader named an inherited attempt to the sites for only 30 s, unless it was opened again. A job opens it only once it has a place, and memory for its compiled script. A suspect of a full heap waits for the other suspects first.
A site that had published since then dropped the version, and the job started again on the new one. No result was wrong.

**Fix.** `Hub` keeps the attempt for as long as the dispatcher has its job at that attempt. It asks without a lock, since the dispatcher calls the hub under its own. The cost is that a site keeps the old version for that long.

**Tests.** `ResumptionTest.butOneWhoseJobStillWaitsItsTurnKeepsIt` and `JobLimitsTest.anAttemptIsPendingWhileItsJobWaitsForMemoryAndNoLonger`. No test covers the line in `CoordinatorNode` that joins the two.

**The other lead: joins without masks, while two sites cannot reach each other.** By reading, `Hub.availabilityOf` counts every job that reads both sites as delayed, since only planning tells whether it needs masks. That matters only while jobs wait for a place or for memory.
Such a job then gives way to others, until the link is given up after two minutes, and then it starts and completes. It was left so, and was not run.
