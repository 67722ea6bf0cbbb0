# H18: an overdraft that the heap did not need

Component: jobs. Status: superseded by [1701](1701-suspending-jobs.md).

**How it showed.** One analyst ran many long jobs of a modest size. Another's large job waited for as long as they ran, though the heap was mostly free.

**Cause.** One job at a time may overdraw. The first analyst's next job took that right only because their own share was used up, and kept it to its end.

**Fix.** While all that is held, the overdraft included, fits in the room for large jobs, an analyst who holds less takes the overdraft over. The job that had
it keeps its memory, and [goes on while the heap has room](1211-a-job-that-gave-way-for-ever.md).

**What remains.** If more than that room is held, a second job that needs more than is free waits for the overdrawn one, for up to the 48 hours that a job
may run. The heap cannot promise both their maximum. A cure would have to stop the first and replay it later, and was not built.

**Tests.** `JobMemoryTest.oneAnalystsLongJobsLeaveRoomForAnothersLargeJob`. `aLargeJobGoesAheadOfOneThatHasOverdrawnForLong` is expected to fail.

**Cost.** The job that gave way waits if it outgrows that room.
