# H18: a job that gave way again and again

Component: jobs. Status: current.

Found by a second reading of [1112](1112-an-overdraft-that-was-not-needed.md).

**How it showed.** An analyst whose share is used up gets on only through the overdraft. Each large job of another analyst took that away as soon as it was granted. So under
a stream of such jobs the first analyst's got one step for each of them, or none.

**Cause.** The job that gave way had to wait at its next growth, though the heap had room for it. And the overdraft could be taken from a job that had been granted it and had not woken yet, whose need was
therefore not counted.

**Fix.** The job that gave way may stay beyond its analyst's share while the other holds the overdraft, within the room for large jobs. Nobody takes the overdraft from a job that has yet to wake.

**Tests.** `JobMemoryTest.aJobThatGaveUpTheOverdraftGoesOnWhileTheHeapHasRoom` and the one after it.

**Cost.** None. The most that jobs can hold together is as before.
