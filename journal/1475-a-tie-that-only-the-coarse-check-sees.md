# A tie that only the coarse check sees

Component: accuracy. Status: current.

The coarse check of ranges rests on wider ranges finding every kink that narrower ones do. One rule does not go by ranges alone: cells that tie for a row's extreme make a kink
only if their *values* differ. The coarse recipe takes its scores from the folded product, so two can be equal there and a last place apart as written.

Random checks were put to a site and to the row-by-row recipe. The site confirmed 2 of 7,056 that the recipe refutes, both with `rowMaxs` of scores on tenths.

| Option | Outcome |
|---|---|
| No coarse check for a recipe with a row's extreme | every softmax would go row by row |
| Make equal cells a kink in both recipes | refuses more, for no wrong answer |
| **In the coarse recipe, any two cells that reach the extreme's range are in doubt** | taken. Those rows go to the fine recipe. The two then agreed on all of 31,255 checks that the gate cleared |

Test: `ColumnBoundsTest.scoresThatTieForARowsMaximumAreInDoubt`.
