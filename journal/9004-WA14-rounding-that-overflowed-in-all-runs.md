# WA14: rounding that overflowed in all runs

Component: accuracy. Status: current.

**Found by** the differential fuzzer: [8806](8806-a-wrong-answer-beyond-the-range.md).

**How it showed.** Terms near 1e284 cancelled, the remainder's squares overflowed, and the script tested for that. NumPy's remainder was exactly zero.

**Cause.** The remainder was only rounding, but any rounding of that size has an infinite square. So all perturbed runs agreed, and the infinity passed for exact. The recipe had only
sums and products, which the sites are not asked to check, and their check did not know that a product can jump.

**Fix.** If an aggregate of rounded values has a cell that is not finite, the sites check it, whatever its recipe. They refuse it if a term beyond 2^960 has a factor that is only rounding.
An overflow that every engine has is still returned. A loop's later turns are checked as before.

**Tests.** `OverflowedRoundingTest`, two of whose four refusals were returned before, and the script itself in `findings.dml`.

**Cost.** One more round trip for a script that sums rounded values to an infinity or NaN.
