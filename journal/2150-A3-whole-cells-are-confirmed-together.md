# A3: a whole cell was refused for the sake of another

Component: accuracy. Status: current.

**Found by** the work of [1850](1850-a-zero-whose-terms-cancelled.md), which left a test that was expected to fail.

**How it showed.** `s = colSums(D); s[1, 2] == 0` was refused, though the column is whole, because fractions in another column also added up to zero.

**Cause.** The sites confirm an aggregate's whole cells with one bit, and the replay kept that bit for the aggregate.

**Fix.** It keeps it for each cell (`RoundedCells`). Before a refusal, `WholeSumChecks` halves the cells that the sites refuse together, and asks again. What is not confirmed after 16 rounds counts as rounded.

**Cost.** Up to 16 round trips, each with a slow pass, for a job that would have been refused, or that has a branch or a recipe in doubt. A caller learns which column has fractions, as it could by summing that column alone.

**Test.** `CancelledSumsTest.aZeroOfWholeNumbersIsExactBesideOneOfFractions`.
