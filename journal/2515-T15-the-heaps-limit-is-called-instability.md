# T15: the heap's limit was called instability

Component: jobs. Status: current.

**Found by** an independent model-run test of jobs on a small heap.

**How it showed.** On 1 GiB a stable script failed as `NUMERICALLY_UNSTABLE`, with the hint to regularize.

**Cause.** All of a job's runs share one account. If a perturbed run was the one to overdraw it, `Drift.failedByRounding` blamed that run's rounding.

**Fix.** `MemoryAccount.exhausted` makes that failure, and `Drift` passes it on. A limit of one run, such as that on operations, still counts as instability: a loop that ends only under some roundings meets it. A run that has ended now gives back all but its outputs. Before, each stayed charged until the job ended.

**Cost.** None.

**Test.** `BehindLimitsTest.theJobsMemoryLimitIsNeitherInstabilityNorAPass`.
