# T10: one flipped bit at a partner failed joins with KEY_MISMATCH

Component: joins. Status: current.

**Found by** an independent model-run test of a site's disks.

**How it showed.** A key was damaged in the partner's file of fingerprints. Joins failed, and told the lenders to renumber their keys, until the background check came round.

**Cause.** `SiteStore.keysOf` was the one reader of those files that did not check them.

**Fix.** It checks the files of the segments in its range, and writes a damaged one again from the table.

**Tests.** `DamagedArchiveTest.aFlippedBitInAKeyChangesNoDigestOfKeys`.

**Cost.** A masked product reads those files, of 16 bytes a row, twice. That was not timed.
