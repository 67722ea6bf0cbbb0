# T12: A full heap failed whichever job met it

Component: jobs. Status: current.

Left over from [2512](2512-T12-loops-that-update-x-filled-the-heap.md), which an independent model-run test of overload had found.

**Cause.** `OutOfMemoryError` strikes the thread that allocates next, and that job was failed. Reading showed three more ways to harm the others.
An error that another exception wrapped gave `INTERNAL`. One in the dispatcher's periodic task ended that task in silence.
One while a step was sent left the link's `DictionaryMirror` believing in entries that the site never got.

**Fix.** A job that meets the error among others starts a new attempt, so nothing that the error may have torn is used again. `HeapSuspects` counts each full heap against all running jobs.
At two they run one at a time, by counting for half of the jobs' memory, and at four a job fails. Jobs that only together are too large therefore complete.

| Rejected | Why |
|---|---|
| Running only the struck job again, with more memory reserved | The cause may still hold the heap, and the same job is struck again |
| Running a suspect wholly alone | A long innocent job would stop all others for its turns |
| Blaming a suspect at its third count | A culprit that is submitted again gets an innocent suspect blamed. So newcomers become suspects at once, and blame takes one more |
| One at a time from the first count | One stray error would cost a burst its shared passes |

**Cost.** Among others, a culprit fills the heap up to four times and not once, and each may end the leader. A struck job loses its progress.
An innocent job can still be blamed if two fresh culprits in turn fill the heap while it runs as a suspect.

**Tests.** `HeapSuspectsTest`, `JobLimitsTest.amongOthersOnlyTheJobThatKeepsFillingTheHeapFails` and `StalledLinkTest.aStepThatCouldNotBeSentDoesNotSpoilTheLink`. All throw the error themselves.

One run filled a real heap of 256 MB, under a collector whose regions wasted half of each matrix. Two jobs met the error and started again. The second full heap struck the links' thread and ended the process,
with two counts on file for each of the four jobs. It was not restarted, so the way from there to the blame has been seen only in the tests.
