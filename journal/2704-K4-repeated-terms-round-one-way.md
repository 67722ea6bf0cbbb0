# K4: the roundings of repeated terms exceeded the estimate

Component: accuracy. Status: current.

**Found by** the work of [1474](1474-the-size-of-a-wide-sum-that-cancels.md). It passed for right while NumPy in any order of the rows counted.

**How it showed.** On 200,000 rows of centred flags beside a flat weight, `1 + 800 * G[4, 5]` of `G = t(X) %*% X` was 6.7e-9 from both exact arithmetic and NumPy, under an estimate of 7e-10. It showed in a pass and in a table of moments, and with computed columns.

**Cause.** A perturbed run moves a cancelled cell as if its roundings had random signs. Those of two repeated values lean one way, and grow with the rows.

**Fix.** `Total.ofTermsThatMayRepeat` gives such a cell the size of a sixteenth of its terms' magnitudes, which follow from the size that a site tells or from a table's diagonal. With the margin of 30 that covers a last place of them all. It applies to a cell that has cancelled to 2^-16 of its size, which does not happen by chance, in a table or in a product without a fitted score. The sites tell nothing new.

**Tried.** At first the cell's whole size grew with the root of the rows. But where lenders differ, their parts are as large as their terms already, and at 2 billion rows that would have been 2,900 times too much. Where only the parts are known, they now count at most 32 times. So beyond 260,000 rows, a product of two different matrices that cancels only between sites is covered less well.

**Considered, and not built.** The same for gradients. Their terms all differ, and with more noise a perturbed run might never reach the bound that ends its loop. Compensated products had [already failed](1790-plain-sums-compensate-each-addition.md).

**What remains.** An independent model-run test of this fix found that a score of flags or flat columns repeats too. With one `%*%` in the recipe, a result 5.9e-9 from exact arithmetic is returned under an estimate of 4e-10. A recipe of over 128 steps is left out alike. On sorted flags the allowance is also thin: 1.2e-9 under an estimate of 9.7e-10. `test_so_is_one_with_a_score_of_few_values` is expected to fail. Giving gradients the allowance would cover the score, at the risk above, and has not been tried.

**Cost.** Such a script is refused, and so is one that magnifies as much a cancelled cell whose terms do not repeat. A script that subtracts two cells which have not cancelled by themselves is judged as before.

**Test.** `test_repeated_terms.py`, on a cluster, against exact fractions.
