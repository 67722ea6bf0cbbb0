# Only a coordinator that can vote helps to outvote another

Component: ledger. Status: current.

A risk that `0922` brought.

**How it showed.** By reading the code. A coordinator that was still catching up after a lost disk gave its digest like any other. It could so help to set aside
the very leader that was filling it. Two of the three would then be waiting for a leader, and neither could vote for one.

**Cause.** An answer was taken for proof that the one who gave it could carry on.

**Fix.** A coordinator gives no digest until its log has reached its mark.

**Test.** `StateComparisonTest.aCoordinatorThatIsStillCatchingUpGivesNoDigest`. It checks the answer, and does not stage the whole standstill.

**Cost.** An odd ledger is found only once the other two have caught up.
