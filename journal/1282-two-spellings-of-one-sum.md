# Two spellings of one sum (R7)

Component: accuracy. Status: current.

**How it showed.** `sum(rowSums(X * t(w)) != X %*% w)` was returned as zero, and `sum(X) == sum(rowSums(X))` as true. NumPy rounds each pair apart. A reader of the accuracy check found it ([1072](1072-round-results-that-were-rounded.md)).

**Cause.** Both spellings become one recipe, so the ranges took them for one value.

**Fix.** The replay with ranges remembers the spelling (`RangeTracker.Spelling`). Aggregates of two spellings get different names. So do two such products in one recipe, if they meet in a comparison (`BroadcastRanges`).
What the sites compute for the script is unchanged.
A tester of this fix got past it with `sign`, `floor`, `ifelse` and `rowIndexMax`, and another with a filter, a divisor and a power. All of those now count as a comparison.

**Tests.** `SeeminglyExactTest.twoSpellingsOfOneSumNeedNotTie`, `norNeedTheyAtAnyOtherJump`, and `spellingsThatAreExactOrAlikeOrGivenAMarginAreReturned` for the other side.

**Cost.** A script that tests two spellings of a rounded sum for equality is refused.

## What remains

Two spellings in the rows still tie if an aggregate lies between them and their comparison, as in `max(abs(a - b)) == 0` or `a == max(b)`: `twoSpellingsNeedNotTieAcrossAnAggregate`. So `sum(abs(a - b))` is an exact 0. Two fixes were tried.

| Attempt | Outcome |
|---|---|
| Tell the spellings apart in every recipe that has both | It refused `max(abs(a - b)) < 1e-9`, which is the usual reason to write both. A site can only say that the clamp has a kink, and not that the kink is far below 1e-9 |
| Compute `rowSums(X * t(w))` as written | It refused `a == max(b)`. But each of the three descents that were written so and stepped took a round trip more. It also changes the recipe, which existing approvals list as a product |
