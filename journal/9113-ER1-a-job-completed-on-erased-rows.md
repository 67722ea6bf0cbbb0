# ER1: a job completed with erased rows

Component: jobs. Status: current.

**Found by** an independent model-run test. A job that had finished with a site, or waited for another, completed on the old version long after `--erase` had returned.

**Cause.** Only the site knew of its erasure, and told a job when next asked.

**Fix.** The version's name counts erasures. `RowBasis` compares the pinned counts with the announced ones at pinning, after each round trip and before the job completes. See [9101](9101-one-check-of-what-an-answer-rests-on.md).

**Test.** `RowBasisTest.aJobThatHasFinishedWithASiteDoesNotCompleteAfterItsErasure`.

**Cost.** A loop over the members in each round trip. A site that erases while no coordinator hears it is known to have done so only once it is heard again.
