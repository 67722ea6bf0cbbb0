# I14: `part-10` was read before `part-2`

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** Nine keyless parts and an append gave other folds than all ten.

**Cause.** Names were sorted as text.

**Fix.** Runs of digits are sorted by value.

**Test.** `EachRowOnceTest.partsAreReadByTheirNumbers`.

**Cost.** Publishing such a keyless folder again gives a new version, with other folds. A version that was stored in the old order can no longer be rebuilt from that folder, only from the site's archive.
