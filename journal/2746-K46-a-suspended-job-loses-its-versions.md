# K46: A job that is suspended while a new leader pins it again loses its versions

Component: jobs. Status: current.

Found by a model-run reading of the suspension code. It repeats in the simulation: a lender publishes, the leader dies, another lender is away, and the job is suspended. The first lender then drops the job's version, which costs it a new attempt.

**Cause.** `Hub` closed an attempt whose pinning was interrupted. It also stopped naming an inherited attempt to the sites after 30 s, though a job may be queued for the two minutes of an outage.

**Fix.** An interrupted resumption counts as inherited again. The 30 s of an inherited attempt do not run while a site is awaited, for the length of one outage at most.

**Test.** `ResumptionTest.aJobThatIsSuspendedWhileItIsPinnedAgainKeepsItsVersionsThroughTheOutage`.

**Cost.** A job that is cancelled just then keeps its versions for one to three minutes more.
