# An upgrade invented a small batch, and the site denied every sum

Component: store. Status: current.

**Found by** an independent model-run test of upgrades.

**How it showed.** A whole book had been published with 600 rows dropped and 700 added. After the upgrade, every mean and fit was `SMALL_BATCH`.

**Cause.** For a table without a recorded history, each earlier size was taken for the start of an append. So the net growth of 100 rows became a batch.

**Fix.** A batch begins after the earlier table's last key. Without keys, the size counts unless the fingerprints show that most rows have moved.

**Test.** `AppendTest.aTableWithoutAHistoryTakesNoNetGrowthForABatch`.

**Cost.** Until its next publication, a site does a binary search for each remembered table whenever it opens the version, or without keys reads one segment's fingerprints.
