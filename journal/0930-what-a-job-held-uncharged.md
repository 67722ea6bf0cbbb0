# H18, again: one analyst's running jobs filled the heap with what was charged to nobody

Component: jobs. Status: current.

**How it showed.** A second reader submitted long loops as one analyst. With a script of 250,000 characters, 17 jobs held 600 MB of a heap of 1 GB. With one
matrix of 1.8 MB each, 118 jobs filled a heap of 512 MB: the coordinator met `OutOfMemoryError`s, and refused a submission for them.

**Cause.** A compiled script takes about 140 bytes for each word or sign, and no account knew of it. And a run was first counted once it had
made 2 MiB, whatever the heap, though an analyst may have 250 jobs of several runs each.

**Fix.** `Driver` charges an estimate before it compiles, for `explain` too, and `PlannerCache` weighs it. `Meter` counts after an 8,192nd of the heap, if that is less than 2 MiB.

**Test.** `ChargedMemoryTest`.

**Cost.** Jobs with very long scripts take turns. In a heap of under 16 GB, runs count their values more often. A script of under 4,096 words and signs is still not charged.
