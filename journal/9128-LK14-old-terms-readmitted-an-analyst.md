# LK14: a partner's old `mark_dir` readmitted an analyst

Component: joins. Status: current.

**Found by** an independent model-run test. A lender had shut the analyst out, and was away when the partner came back with its earlier terms.

**Cause.** The terms had one copy, and no number.

**Fix.** They are on both disks, and count only while the two agree. A number would have believed an old copy whenever the other was lost.

**Test.** `LinkingTest.aLendersThresholdBindsItsRangeAndItsTermsCountOnlyWhileBothDisksAgree`.

**Cost.** After either disk is lost, a range waits for its lender's call. Two old disks from one moment are still believed.
