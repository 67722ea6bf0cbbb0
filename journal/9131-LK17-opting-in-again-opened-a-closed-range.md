# LK17: opting in again opened a closed range

Component: joins. Status: current.

**Found by** an independent model-run test. A lender's erasure had closed its range. It withdrew and opted in again, and two means gave the erased person's score. The fix of LK10 had opened this.

**Cause.** The partner deleted the range with its history, so the next was a first version.

**Fix.** `WithdrawnRanges` keeps the name of the last range's table, if that was open, and the positions of its batches. Under approvals only the same table is served at once. Any other is closed until it gains enough people, and only the lender's current version is linked. To keep the fingerprints would have kept who borrowed there.

**Test.** `LinkingTest.afterAWithdrawalOnlyTheSameRangeIsServedAtOnce`.

**Cost.** A lender that returns after either side has published waits for its next month.
