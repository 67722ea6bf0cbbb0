# LK18: an erasure in another dataset opened a closed range

Component: joins. Status: current.

**Found by** an independent model-run test. The partner's erasure had closed a range. The lender then erased a row of its cards, and the range was served, without that one person. The fix of LK9 had opened this.

**Cause.** The lender's versions took new names, so the partner linked a waiting view's older version after the current one. The last month's people then counted as new a second time. I had foreseen that order, and wrongly took it for a loss of availability only.

**Fix.** The lender sends an opaque name for each version's table. A range whose table is unchanged takes the new version's name, and keeps its verdict. While a range is erased, only the current version is linked.

**Test.** `DrawnHistoriesTest`, which now requires such an erasure to end no join and open none.

**Cost.** A few bytes in each offer.
