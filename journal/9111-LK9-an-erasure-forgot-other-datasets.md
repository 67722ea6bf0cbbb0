# LK9: an erasure made the site forget every other dataset's history

Component: store. Status: current.

**Found by** an independent model-run test. After an erasure in `cards`, a near copy of an earlier `loans` was served, and two fits gave one loan's correction.

**Cause.** The erasure was a flag for the whole publication, and its write kept only the new tables.

**Fix.** An `Erasure` names its datasets, or one lender's ranges. All others keep their history, their waiting rows and the versions that answer their views: see [9100](9100-an-erasure-is-a-count-in-the-name.md). A lender also tells its partner which erasure last reached each dataset. Without that, a tester found, an erasure of cards made the partner forget the history of the range of loans. That also mends the first case of ST6, in which another dataset lost its copies of departed rows.

**Test.** `ErasureTest.anotherDatasetKeepsItsHistoryItsViewsAndItsWaitingRows`, and `LinkingTest.aLendersErasureLeavesThePartnerTheHistoryOfEveryOtherRange`.

**Cost.** The erased dataset still forgets its own history.
