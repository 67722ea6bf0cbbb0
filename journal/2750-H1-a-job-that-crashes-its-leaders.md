# H1: A job that crashes its leader is tried over 20 times

Component: jobs. Status: current.

Found by a model-run reading of the coordinator ([1114](1114-leads-about-the-coordinator.md)). **It is mended only for a full heap.** No such script is known, so it could not be repeated.

The ledger that such a job leaves is the same as that of a job whose leaders were killed from outside ([1701](1701-suspending-jobs.md)). A lower limit would fail good jobs in a rolling restart. `JobLimitsTest` holds the present limits.

A job's own thread survives any error, so the way in which a job can end the process is a full heap in another thread. A leader now notes its running jobs before it exits of that
([3300](3300-T12-a-full-heap-failed-the-job-that-met-it.md)), and refuses one that was running four times. With three coordinators that is at most twelve crashes.
Sharing the counts through the ledger would lower that little, since a dying leader cannot commit them. `HeapSuspectsTest.aJobThatEndsTheProcessIsBarredAfterFourStarts` shows it.

**What remains.** A kill by the kernel, or a crash of the JVM, leaves no note. `RetryLimitsTest.suchAJobIsNotGivenToASixthLeader` is expected to fail.
