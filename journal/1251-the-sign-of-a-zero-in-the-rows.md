# The sign of a zero in the rows (R7)

Component: accuracy. Status: current.

**How it showed.** With `d` zero but for rounding, `mean(atan(1 / (0 * (p * d))))` could be returned, though another engine has the other sign.

**Cause.** Only the centre followed such zeros to a division ([1092](1092-what-was-left-unchecked.md)).

**Fix.** A site's check of ranges follows them too, by the same `LooseZeros`. The zero of `max(score, 0)` has a sure sign, so `min(1 / max(score, 0), cap)` is still returned.

**Test.** `LateTiesTest.theSignOfAZeroInTheRowsIsRefused`.

**Cost.** The check reads each step's cells once more. Its outcome is still one bit.

## What remains

A zero that the centre computes and broadcasts reaches the sites as an exact one. The perturbed runs refused each such script that was tried.

[1283](1283-the-sign-of-a-broadcast-zero.md) has a script that they passed, and the fix.
