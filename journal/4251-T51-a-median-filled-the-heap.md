# T51: The range of a median filled the heap

Component: jobs. Status: current.

**Found by** the runs of [T35](3901-T35-the-blame-for-a-full-heap-was-not-saved.md), in which one such job ended four leaders before it failed.

**Cause.** To name its result, the range rule of `median` and `quantile` built a hash map of the whole column. That is about 80 bytes a row, none of them charged, in objects so small that the collector worked long before it gave up.

**Fix.** The map is gone. The rule looks each row up in a sorted copy of the results, and gives the same names.

**Measured** on a lone coordinator with `-Xmx256m`, on a random column times an aggregate:

| Rows | Script | Before | After |
|---|---|---|---|
| 1.44 million | `quantile`, with as many shares | a full heap | completes |
| 1.96 million | `median` | a full heap, and a request got 500 | completes in 4 s |
| 2.56 million | `median` | not run | completes |
| 3.24 million | `median` | not run | fails by name, at the job's limit |

Fifteen other scripts of one such column, among them `order`, `table`, `cumsum` and `removeEmpty`, ran at 1.44 and 2.56 million rows. Each completed or failed by name, and none filled the heap.

**Not taken.** Charging the map would have refused jobs that now complete.

**What is left.** Sorting still takes about 25 bytes a row that are not charged, and `order` of 2.56 million rows took 35 s in that heap. Several such jobs at once were not tried.
Each coordinator still counts full heaps for itself, so another cause could end several leaders. No script that does so is known now.

**Test.** `QuantileMemoryTest`, in a heap of 96 MB. It fails with the map, and without it passes in 64 MB.
