# WA22: a wide product under a score's flag lost its digits

Component: accuracy. Status: current.

**Found by** an independent model-run attempt to break [the fix of WA1](9000-keep-the-digits-or-state-the-loss.md).

**How it showed.** `t(X) %*% (score > cut)` on over 32 columns, less the ledger's figure, was 2.8e-8 off and stated 1.3e-10. The postings nearly balanced within each 128 rows.
In a loop over two cut-offs, on sorted postings, the second turn was 2.2e-9 off.

**Cause.** Whatever rested on a score was taken for a gradient, and was added plainly. The size that it told came from the batches' sums, which hide what cancels within a batch.
A flag of a score is the same in every perturbed run. Entry 9000 had named both gaps, and had not searched them.

**Fix.** The weights decide, and not the recipe. A tile whose first weights have few values is added with compensation (`FewValues`), in any loop.
Where weights have many values the terms do not repeat, and each perturbed run rounds them anew. The size that is told does not depend on that choice, which would tell of one tile's rows.

**Considered.** Leaving out of "gradient" a score that passes through a comparison. That misses a score which has few values by itself, as a small scorecard's has.

**Test.** `RepeatedTermsTest.aWideProductWithAScoreOfFewValuesKeepsItsDigits`.

**Cost.** A wide gradient hashes 32 weights and copies a tile's weights, and is charged two more rows of memory. Tiles under few values, such as a descent's first step from zero, take the slower kernel too. This was not timed.
