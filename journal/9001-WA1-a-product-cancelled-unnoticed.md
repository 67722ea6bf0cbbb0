# WA1: a product cancelled unnoticed

Component: accuracy. Status: current.

**Found by** an independent model-run test of the core's arithmetic.

**How it showed.** `t(amount) %*% side` over 200,000 postings that nearly balance at each lender was 6e-9 off, and stated 1e-14.

**Cause.** A site added a tile's products plainly, and told the size of their terms only if the sum was under 2^-16 of what random signs would leave. Above that the check took
the sum to be right to its last place, though equal terms had all been rounded one way. Tables and kept products had the same threshold.

**Fix.** Products carry their errors along, and whatever is still added plainly, or was rounded in the rows, tells its size: [9000](9000-keep-the-digits-or-state-the-loss.md).
The finder's net is now exact to the last bit, and is returned.

**Tests.** `RepeatedTermsTest`, from `aProductThatNearlyBalancesKeepsItsDigits` to `aTableOfTwoSidesTellsOfItsTerms`, and `LeaningCellsTest.aCellOfATableIsTakenToBeRoundedAtTheSizeOfItsColumns`.
Two tests asserted the old sizes, and now assert the new: one in `CancelledCellsTest`, and one in `EvaluatorTest`, whose uncancelled column now has a mean that is not zero.

**Cost.** The kernel of X'y takes 1.4 times as long on prepared columns, and 4 times on stored ones, for each vector. Many replies carry a size for each cell.
A net of rounded terms, such as amounts times shares, is refused if it keeps less than a few ten-millionths of their magnitudes.
