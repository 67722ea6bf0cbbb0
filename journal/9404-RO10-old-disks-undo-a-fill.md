# RO10: Old disks undid a published fill in silence

Component: store. Status: current.

**Found by:** an independent model-run test of the operator's tools.

**How it showed.** An owner published the same rows with `fills`. Both disks were then put back. The site served on with the earlier fill, and a slope was 0.049681 for 0.049495.

**Cause.** A site takes the rows that it has for a lost publication if their version and the hash of their schemas agree with the ledger's. That hash left out `fills`.

**Fix.** A second hash, of the fills, follows the first if there are any. A record that has only the first still matches, so no ledger needs a migration.
Under approvals the same rows can no longer be published with another fill at all, if the column has gaps: see [9402](9402-LK4-two-fills-give-the-one-gap.md).

**Cost.** None was measured. A lost publication that did nothing but remove the last fill looks like such a record, and is still not noticed.

**Tests.** `MissedPublicationTest`: `aPublicationOfAFormatOrAFillAloneIsMissedToo` and `aRecordWithoutAHashOfTheFillsStillMatches`.
