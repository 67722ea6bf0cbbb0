# T8: an append to a very wide table exhausted the site's heap

Component: store. Status: current.

**Found by** an independent model-run test of overload. With 16,000 columns and eight analysts' X'X, the append ended in `OutOfMemoryError`, and the site exited.

**Cause.** A block of 1,024 such rows takes 125 MiB. The append held one for each of two readers, and up to five to encode one, and charged them to nothing. Two other paths did the same while jobs ran:
comparing a new table with the last, and making damaged fingerprints again, which encoded the whole segment only to throw it away.

**Fix.** The segments are written in a JVM of their own, whose heap is sized for the table before it starts (`MergeProcess`). It runs after the import's process has ended. Up to 4 MiB of cells are still written in the site.
A reader keeps 64 rows on the heap in place of a block, and fingerprints are made again from such a reader alone.

**Rejected.** A quota in `WorkMemory`. Encoding one block can need 625 MiB, and all of that budget is 540 MiB, so the append could only have been refused.

**Cost.** One more start of a JVM for a large append. A comparison still holds two stored blocks outside the heap.

**Test.** `WideAppendTest` appends to 16,000 columns, and mends their fingerprints, in a heap that is smaller than one block. It replaces a test on a cluster that was run by hand.
