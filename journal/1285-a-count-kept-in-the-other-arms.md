# A count that only the other arms keep (R7)

Component: accuracy. Status: current.

**How it showed.** Twelve branches that rounding decides each added to `k`, and tested `k == 7` in the same arm. The job was returned. A reader of the accuracy check found it ([1092](1092-what-was-left-unchecked.md)).

**Cause.** The paths that were followed took one other arm, two, or all.

**Fix.** Where paths are left out, `BothArms` also takes the other arms of the first two branches, of the first three, and so on.

**Test.** `LateTiesTest.aCountThatOnlyTheOtherArmsKeepIsFollowed`.

**Cost.** A job with five or more such branches runs up to one more path for each. A bisection of 55 turns went from 260 round trips to 271, and a loop that clamps a correlation matrix took no more.

## What remains

An arm can record which branches took it, and act on one set of them alone: `KnownRoundingMissesTest.aValueThatOnlyTheOtherArmsUseIsFollowed`. No choice of fewer than all 2^n paths finds every such set, so the only fix is to refuse.
That was tried: `Operands` compared the mean operands of instructions that two paths ran unequally often. It refused the script, and also a plain bisection of 55 turns, which is returned with no error.
