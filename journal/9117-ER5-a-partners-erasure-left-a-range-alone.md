# ER5: a partner's erasure left the person in a range

Component: joins. Status: current.

**Found by** an independent model-run test. The person had left the partner's file, a privately matched range still had the earlier rows, and the erasure changed no row. The score stayed on both disks.

**Cause.** Ranges were made again only if the dataset's table had changed.

**Fix.** An erasure always makes them again. A private range also loses the person's hash, which the lender had sent only because the partner knew it.

**Test.** `LinkingTest.aPartnersErasureLeavesAPrivateRangeNeitherThePersonsCellsNorItsHash`.

**Cost.** A private range is joined twice in an erasure. An open range keeps the hash as a borrower whom the partner lacks, since that is the lender's row.
