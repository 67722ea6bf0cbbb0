# A late turn that broadcasts only rounding (R7)

Component: accuracy. Status: current.

**How it showed.** A loop was returned that clamped its rows, or divided by a difference of exponentials, at a value that was only rounding in its ninth turn. A reader of the accuracy check found it ([1250](1250-poles-in-late-turns.md)).

**Cause.** The sites check clamps in four turns, and such poles in one.

**Fix.** A turn is checked in full if it broadcasts more values that are nothing but rounding than the turn before, and its loop has not settled (`Turns`). A value that is so in every turn, such as the mean of a centred column, costs nothing.

**Tests.** `LateTiesTest.aLateTurnThatBroadcastsOnlyRoundingIsCheckedInFull` and `roundingThatEveryTurnBroadcastsIsNotCheckedInEach`.

**Cost.** One pass that is not vectorized for each such turn.

## What remains

The same where the difference cancels in the rows, and no broadcast value shows it. `KnownRoundingMissesTest` has a clamp and a pole of that kind. Three fixes were tried.
The times are of 100 turns on 26,000 rows of 16 columns, on three busy cores with no delay on the links, from the second of two runs each.

| Attempt | Outcome |
|---|---|
| Check every clamp until its loop settles | A Huber descent took 4.3 s in place of 2.5 s. In 60 turns each site made 60 slow passes in place of 5 |
| Check a late clamp if no perturbed run has moved its aggregate | It missed a clamp beside another term, and the Huber descent still made 33 slow passes in 60 turns |
| Take a difference from an exponential to cancel | A logistic descent that records its loss took 3.7 s in place of 1.8 s, for `log(1 - p)` |
