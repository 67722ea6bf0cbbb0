# A whole cell of a large table (R7)

Component: accuracy. Status: current.

**How it showed.** A cell of a 300 x 2 product of stored fractions came out whole, was taken for exact, and was magnified. A reader of the accuracy check found it ([1252](1252-what-rests-on-a-whole-sum.md)).

**Cause.** Tables of over 256 cells were never doubted, for fear of the slow pass.

**Fix.** The limit is now 4,096 cells, which covers X'X of 64 columns. The sites are asked only if the whole cells would matter, and that is rare. Six scripts on 18 to 21 columns with an intercept (fits with raw ages, scores and incomes, an inverse, `eigen` and conjugate gradient)
took the same round trips and checks as before.

**Test.** `LateTiesTest.aWholeTableOfHundredsOfCellsThatIsMagnifiedIsRefused`.

**Cost.** A script that magnifies the last places of a whole cell, or branches on them, costs a pass that is not vectorized and grows with the table's cells.

## What remains

A larger table: `KnownRoundingMissesTest.aLargeWholeTableThatIsMagnifiedIsRefused`. Removing the limit was tried, on 16,072 rows and three busy cores, with a script that magnifies a cell of a table of whole numbers.
With 301 columns it took 45 s, against 2 s for the same table when nothing is magnified. With 1,001 columns it was cancelled after 110 s, and for the last 89 s of those no job of the four other analysts ended.
A threshold that ties with a count in a table of stored flags asks for the same pass. So an ordinary script could stall a site for everyone.
