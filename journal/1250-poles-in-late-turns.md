# A pole in the rows of a late turn, and an index that a loop carries (R7)

Component: accuracy. Status: current.

**How it showed.** A loop that divided its rows by a value which was only rounding in its ninth turn was returned. So was `v[1 + (e == t), 1]` of a carried `e` that tied with `t`.

**Cause.** The sites checked poles in a loop's first turn only, because nearly every fit has one and the check is slow ([1091](1091-ties-in-the-rows-of-a-late-turn.md)). A carried index was never checked.

**Fix.** Most of those poles cannot be met: `1 + exp(-z)` and `max(abs(r), 0.01)` are positive. `Poles` reads that from the recipe. A division, logarithm, root or power of what may have cancelled
is checked in every turn until the loop has settled, as a jump is. A carried index is judged like a carried branch: by its range, if a comparison on its way has tied at once.

**Tests.** `LateTiesTest.aPoleInTheRowsOfOneLateTurnIsRefused`, `aPoleThatNoRowCanMeetIsCheckedInOneTurn` and `aTieThatPicksAnIndexInALoopIsRefused`.

**Cost.** A loop such as Weiszfeld's, or a fit with weights of `1 / abs(r)`, costs the sites a pass that is not vectorized for each turn until it settles. A logistic fit costs no more.

## What remains

Each has a test in `KnownRoundingMissesTest`.

- A difference from an exponential or a sigmoid is not taken to cancel, or `log(1 - p)` would need the slow pass in every turn of every logistic fit.
- A clamp in a late turn. It moves a value by no more than its rounding, so it matters only if the script magnifies that.
- A carried index that jumps without a comparison, as by `ceil` or `rowIndexMin`. A cut range is too wide to judge it.

[1280](1280-an-index-that-a-loop-rounds.md) and [1281](1281-a-late-turn-that-broadcasts-rounding.md) have since narrowed these.
