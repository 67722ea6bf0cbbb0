# X7: A flag for a middle band

Component: disclosure. Status: superseded by [7401](7401-one-rule-for-two-columns-bins.md).

**Found by:** an independent model-run attempt to break the rule for groups that nearly coincide. It is open.

**How it showed.** `near_prime` was `600 < score <= 700`, but for one borrower. The mean incomes by that flag, and by `score` with edges at 600, 650 and 700, gave that borrower's income to the cent.

**Cause.** `Coincidences` holds each edge and each single bin of a number against the flag, and never a run of bins.

**What is left to try.** Whether an edge ends such a band shows in the rows beside it: the flag changes within a few rows of it, and is nearly constant for the threshold's number of rows on each side.
`Overlap` keeps the lowest and highest values of each side, which is enough for one cut but not for two.

**Test.** `CoincidingGroupsTest.noTotalsDifferByTheOneBorrowerWhoseFlagMissesAMiddleBand`, marked as expected to fail.
