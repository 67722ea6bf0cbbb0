# A tie in a branch on a value that its loop carries (R7)

Component: accuracy. Status: current.

**How it showed.** With `d` zero but for rounding, `for (i in 1:4) { e = e - (d + 1) / 4; if (e == t) B = 2 }` was returned for a `t` within rounding of zero.

**Cause.** Every branch on a carried value was left to the perturbed runs, because a test for convergence ends close by design. No run landed on `t`.

**Fix.** The two kinds of tie are told apart by how the comparison got there (`Approach`). One that converges was at most some 2^22 widths of its range from the tie when it was last decided,
even under Newton's method. One that the script's structure makes comes from over 2^30 widths away, or is there from the first turn. That kind is judged by its operands' uncut ranges,
and `BothArms` runs the other arm.

**Test.** `LateTiesTest.aTieInACarriedBranchIsRefused`, with converging loops as controls.

**Cost.** Such a branch runs the rest of the script up to eight more times. A loop that is done in one step, has a threshold within 2^-43 of its loss and writes its count of turns is now refused.

## What remains

- **A tie on which a loop converges.** A carried range is 256 last places wide, and a loss wanders by about two. A loss of 0.5 whose change shrinks by a tenth in a turn, with a threshold of 1e-12, would nearly always be undecided,
  and stopping a turn earlier moves the fit by more than the tolerance. So ranges would refuse most such fits, of which rounding decides about one in a hundred. The perturbed runs decide close calls each way instead. They cannot land on
  one particular value: `KnownRoundingMissesTest.aTieThatALoopClosesInOnIsRefused`.
- **One of many tied turns.** A vector that is scaled back to length 1 ties in every turn. Eight of them are followed, and each alone.
- **An index that a loop carries** is still left to the perturbed runs.

[1280](1280-an-index-that-a-loop-rounds.md) and [1286](1286-ties-in-loops-that-stay-open.md) have the later attempts at these.
