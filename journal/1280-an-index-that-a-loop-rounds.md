# An index that a loop rounds (R7)

Component: accuracy. Status: current.

**How it showed.** `v[1 + ceil(abs(e - t)), 1]` was returned, where a loop brings `e` to within rounding of `t`. A reader of the accuracy check found it ([1250](1250-poles-in-late-turns.md)).

**Cause.** A carried index was judged by its range only if a comparison on its way had tied at once.

**Fix.** `Approach` also follows `floor`, `ceil`, `round`, a cast and the index itself, each as a comparison with its nearest step. One that converges on its step is still left to the perturbed runs.

**Tests.** `LateTiesTest.aCarriedIndexThatIsRoundedAtATieIsRefused`, and `aCarriedIndexThatIsClearOrConvergesIsReturned` for the other side.

**Cost.** Such a script is refused, even if both cells that it might pick are equal.

## What remains

The place of an extreme, as from `rowIndexMin`: `KnownRoundingMissesTest.aTieInACarriedIndexIsRefused`. Two fixes were tried. Both refused that script, and one that has a single answer too.

| Attempt | It also refused |
|---|---|
| Judge every carried index by its range | greedy coordinate descent on five columns, 200 turns. Once it has converged, rounding picks the coordinate, and that changes nothing. It is returned to 1e-16 |
| Follow the two best cells as the sides of a comparison | the explained variance of a greedy fit to a flag and its complement, which tie from the first turn. It is returned to 8e-16 |

Telling these from the miss would take a run of the script for each index that might be picked, in each turn.
