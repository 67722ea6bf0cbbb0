# A missing cell ended a proof (R7)

Component: accuracy. Status: current.

**How it showed.** The fuzzer's share of stable scripts that are refused had risen to 1.9% ([1073](1073-campaigns-against-the-proof.md)). Of 17 such scripts, the proof of seven ended at a step with an infinity or NaN,
that of three at a value with the bits of another, and the rest had ranges that were too wide.

**Cause.** A proof ended if a step had a rounded cell and a cell that was not finite, even where the two never met, as in `sigmoid(G)` of a table with one missing column.

**Fix.** A step that goes cell by cell is judged cell by cell (`ProvableSteps`). An `ifelse` whose test is sure is judged by the arm that it takes.

**Tests.** `RangesTest.aMissingCellBesideRoundedOnesDoesNotEndAProof`, and three more scripts in `FalseProofsTest`.

**Cost.** None.
