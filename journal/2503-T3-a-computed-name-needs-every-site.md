# T3: A script that computes a dataset's name needs every site

Component: jobs. Status: current.

Found by an independent model-run check of the promises under faults. `read("loans_" + $year)` failed after 127 s for a partner that it never read.

**Cause.** `ReadNames` gave up at the first operator, and the job pinned the whole catalog.

**Fix.** Such a script is rehearsed before it is pinned, on a catalog that reports what it is asked for. That covers any way to arrive at a name: a loop, a list or a function.
A name can also depend on the data. If a run comes to a published dataset that it has not pinned, the job starts a new attempt with that one too, and after five attempts with all.

Pinning the further sites within the attempt was not chosen. Each site logs who is in an attempt when it opens, and the next leader relies on the stored pins being all.

An independent model-run test of this fix found that the queue still went by the rehearsal. So 250 jobs that waited for an unforeseen site kept their places, and held another up for 126 s. `OutageWatch` now goes by the datasets of a job's attempt, where it has one.

**Tests.** `ComputedNameTest`, `ExecutionTest`, and `JobLimitsTest.aJobGivesUpItsPlaceForASiteThatItWasNotExpectedToNeed`.

**Cost.** One more rehearsal for such a script, and a second run where the data decide the name.

**Later.** The fallback after five attempts now leaves out datasets whose sites are missing (`ComputedNameTest.aLateAttemptDoesNotPinASiteThatIsDownAndThatItHasNotRead`).
Without any fallback, a script that finds twenty names one by one would run out of attempts. Such a job still opens at sites that it may never read, so their policies must admit it, and a new leader must reach them.
