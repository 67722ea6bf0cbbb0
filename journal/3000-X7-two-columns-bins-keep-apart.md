# X7: the bins of two columns differed by one borrower

Component: disclosure. Status: superseded by [7401](7401-one-rule-for-two-columns-bins.md).

**Found by** an independent model-run test of the fixed tree: see [2463](2463-X7-the-bins-of-two-columns-nearly-coincide.md) and, for flags, [2454](2454-near-copies-within-a-segment.md).

**How it showed.** The mean income by days late, less that by arrears, gave one borrower's income to the cent.

**Cause.** Each column's bins were judged by themselves.

**Fix.** `GroupingTests` reads from a fragment the tests by which another column is summed. `Overlap` measures how far each is from the nearest thing that another column could select, in each part and each part's new rows.
For levels that is the sum, over the levels, of the smaller side. For a number it is the best cut, which follows from the 50 highest and lowest values on each side of the test. Both only grow with more rows, so most pairs are settled after 100 to 200.
`Groupings` says which of two columns gives way. A probe gets the same answer, so the library merges bins with no new code.

**Tests.** `CoincidingGroupsTest` runs `means` on eleven kinds of pair. `PartRuleTest.theZerosOfTwoColumnsMayNotNearlyCoincide` and `twoFlagsMayNotBeNearCopiesInASegment` have lost their marks.
On two real sites the zeros of `arrears` and the gaps of `rent` joined their neighbours, with a warning, and a logit on the later of two flags was refused.

**Cost.**

- At two lenders of 3,000 rows, a payment within about 4% of its amount over 36 got one bin for its lowest quarter, and one for its highest fifth.
- The later of two definitions of default is refused as a label while they differ in a few rows of a batch.
- A test that leaves some part undivided reads its own column to the end, once for each version.
- In `test_guards_refuse.py`, `rank` equalled a union of grades in all the short loans but one, which is this very bug. It is now drawn by itself.

**What failed.** Comparing tests that have a thin side. One row that was alone in a level and in a code cost the code all its bins, though nobody can sum that level.

**Set aside,** by reasoning.

- The schema's order alone. A label that comes after the days late would be lost whole, where the number loses an edge.
- Passing every exact match. If a test is exactly a cut that the other column cannot have, or a level without the rare rows that it must hide, the other column's own bin lies just beside it.
- Refusing any distance under 50. Two tails of 55 rows that share 31 are that near, as those of many related columns are. So from 26 to 49 rows can still lie between two bins of under 100.

**Not covered.** Relations among three columns ([3003](3003-X12-a-multiple-but-for-one-row.md)), unions on both sides at once, a flag for a band of many bins in the middle of a number, and the bands of a model's score, which are blurred.
