# X7: A band is a cut among the rows on one side of an edge

Component: disclosure. Status: superseded by [7401](7401-one-rule-for-two-columns-bins.md).

**Found by** the attempt in [2810](2810-X7-a-flag-for-a-middle-band.md).

**Fix.** An edge ends a band that nearly repeats a flag if, with the rows beyond the edge put lowest, the flag is near a cut. So `Overlap` needed no new measure, only the number in that order: `Grouping.Bands`.
Each edge is tried from both sides, against both values of each earlier flag. Only the edges within a few rows of the band's ends are lost. An exact band keeps them.

**Tests.** `CoincidingGroupsTest.noTotalsDifferByTheOneBorrowerWhoseFlagMissesAMiddleBand` has lost its mark, and tries five books. `aBandThatAFlagMarksExactlyKeepsItsEdges` is its control.

**Cost.** Four more comparisons for each edge and flag, most of which end after 100 to 200 rows of each part. A flag that is constant in some part is read to its end, once for each step with new edges.

**Still open.** A flag for two separate bands, which `norDoTheyByOneWhoseFlagMissesTwoBands` shows. By reading, so is a band that is marked by another number's edge, or by one of three or more levels.
To compare every level and cut would multiply the cost by their number.

## Marked tests for three leaks that stay

K31 ([3106](3106-K31-rows-are-not-people.md)) and K33 ([3005](3005-K1-a-levels-one-loss-and-a-clips-one-row.md)) now have rows among the known issues, and marked tests in `test_library_answers.py`.
K32's copy of one segment has `VersionRuleTest.norDoesACopyOfOneSegment`. No new fix was tried.
