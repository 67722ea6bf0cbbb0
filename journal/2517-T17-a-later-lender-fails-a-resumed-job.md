# T17: a resumed job was denied once a second lender had published its dataset

Component: jobs. Status: current.

**Found by** an independent model-run check of the promises under faults.

**How it showed.** A job ran at a dataset's only holder. Another lender published that dataset, the leader restarted, and the job failed with `FEW_LENDERS`. So did repeats.

**Cause.** The site counted the new holder as one that the job had left out.

**Fix.** A site that has served this very job with the same sites does not ask that again. A stated `least_lenders` still binds it.

**Tests.** `OldVersionsTest.aLenderThatPublishesTheDatasetLaterWasNotLeftOutOfAJob`.

**Cost.** None.
