# A tie in the rows of one late turn (R7)

Component: accuracy. Status: current.

**How it showed.** A loop whose rows tied with a threshold only in its ninth turn was returned. So was one whose tie came in the 520th of its recipes.

**Cause.** The sites checked four turns of a recipe that rests on its loop, and 512 recipes in loops.

**Fix.** They check a recipe with a jump in every turn until its broadcast values have settled to 2^-20 of their peak (`Turns`). A bisection has settled long before it reaches its tie,
so it is still returned. The count of checks has no limit now. Their memory has, and a job beyond that gets [the thorough check](1092-what-was-left-unchecked.md).

**Test.** `LateTiesTest.aTieInTheRowsOfOneLateTurnIsRefused`.

**Cost.** A loop that compares rounded rows, such as a support vector machine or k-means, costs the sites a pass that is not vectorized for each turn until it settles, and a round trip for each 128 of those.

## What remains

A pole, an edge or a clamp in one late turn. The same rule would find it. But nearly every fit divides by a rounded value or takes its logarithm, so nearly every
turn of every fit would need the slow pass. [`1250`](1250-poles-in-late-turns.md) has since picked out the poles that a row can meet. A jump in a turn that has settled is left to `RowProbe`.
