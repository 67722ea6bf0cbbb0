# LK15: a removed lender's range was read again

Component: joins. Status: current.

**Found by** an independent model-run test. A lender withdrew, and was then removed. Repeats of jobs on its range completed.

**Cause.** The check of sharing looked only among the members.

**Fix.** `RowBasis` takes a range of a lender that is no member for a lost version.

**Test.** `RowBasisTest.aJobOnTheRangeOfARemovedLenderCannotBeRepeated`.

**Cost.** A lender that is removed without having withdrawn leaves its range on the partner's disks.
