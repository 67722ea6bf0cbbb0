# ER4: a slow, lost or old disk hid an erasure from the partner

Component: joins. Status: current.

**Found by** an independent model-run test. The partner linked the old rows again, or kept the old range, or dropped a view's range for good.

**Cause.** The erasure's name was one file on one disk, written before the publication.

**Fix.** That file is gone. The partner compares the count in a range's version with that in the lender's current one.

**Test.** `DrawnHistoriesTest.twoLendersAndAPartnerKeepEveryPromise`, which restarts sites with old mark disks, and `CountErasuresTest`.

**Cost.** Nothing.
