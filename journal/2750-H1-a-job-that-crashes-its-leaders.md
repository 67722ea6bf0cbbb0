# H1: A job that crashes its leader is tried over 20 times

Found by a model-run reading of the coordinator ([1114](1114-leads-about-the-coordinator.md)). **It is not mended.** No such script is known, so it could not be repeated.

The ledger that such a job leaves is the same as that of a job whose leaders were killed from outside ([1701](1701-suspending-jobs.md)). A lower limit would fail good jobs in a rolling restart. For the same reason there is no test that is expected to fail:
stopping leaders from a test is the innocent case. `JobLimitsTest` holds the present limits.

A leader that exits of a fatal error could note the jobs that were computing, as a site does in `Suspects`, and its successor could run those one at a time. That would miss a kill by the kernel for memory, which is the likeliest way, and has not been built.
