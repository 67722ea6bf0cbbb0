# WA8: Borrowers whom the bureau lacks shared a bin with its best scores

Component: library. Status: current.

**Found by:** an independent model-run test, which tried public bug reports on a local cluster.

**How it showed.** `woe` of a bureau's score ended in the bin "(710, inf) or (missing)". Its 600 unmatched loans defaulted at 31.7%, and its 814 top scores at 3.4%.

**Cause.** A masked product has no probe, so after a refusal `smallestMerged` joined the smallest bin to its neighbour. The missing cells come last, and it took them for the neighbour of the top interval, which was short of defaults.
Weighted bins were coarsened by the same function. And a site made the cut before a text's gaps last of all, so a last level with few defaults joined them.

**Fix.** The missing cells are nobody's neighbour. The three loops that coarsen are now one, `coarsened`. After a refusal it tries the gaps against all the rest, and they join the last bin only if that is refused too.
A site now makes the cut before the gaps first, for levels as it did for numbers.

**Cost.** One more round trip after a first refusal. The case has two intervals beside its gaps. Sites certify their groups anew, and a thin last level may then have another neighbour than in a table from before the upgrade, as after any publication.

**Test.** `test_gaps.py`: `test_gaps_keep_their_bin_when_the_last_other_has_too_few_defaults`. The case `unmatched_borrowers_join_the_best_band` passes.
