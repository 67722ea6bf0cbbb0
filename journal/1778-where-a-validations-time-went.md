# Where a validation's time went

Component: library. Status: current.

**Aim.** A fit, a validation and a five-fold cross-validation should together take a third of their time at `46d2fcaa`, and none should be slower.

**Method.** The stand-in did not fit the three cores at hand. This is its generator's book with 210,000 rows and 400 columns, at four lenders behind links of 80 ms. The smallest has the stand-in's 21,000 rows, so the searches go as deep.
The model has eight columns. Figures are single runs on a busy machine, and show a direction.

| | `46d2fcaa` | Before | After |
|---|---|---|---|
| Validation, the first after a start | 99 s | 21 s | 16 s, and 10 s when warm |
| Cross-validation | not run | not run | 28 s, and 20 s when warm |
| Fit, the first after a start | 19.5 s | 11.5 s, on JVMs that had idled longer | 15.1 s, and 4.2 s when warm |
| Two fits in turn with the old, on crowded cores | 53.0 and 14.4 s | | 55.7 and 12.9 s |
| Ten information values | not run | 55 s | 21 to 31 s |
| A hundred | not run | | 231 s, in seven jobs that filled the three cores |

So a validation meets the aim by itself, and a fit is about level. The sum was not measured.

| Change | Gain |
|---|---|
| [Harmonics](1775-an-auc-without-bins.md) in place of ranks, as a product of waves. With it: mean scores for ten bands and not a hundred, and a comparison whose ranges are apart is exact at once | a validation from 21 to 14 s. A fold needs no search at all |
| A run of bins is probed only if one of its steps may not be counted, with plain loops for comparisons in the check of ranges. The bins are the same, for up to four more round trips | ten information values from 55 to 36 s; a validation from 14 to 10 s |
| The pieces of a bin are prepared as one table, and a probe's flags are counted without a branch | ten information values, warm: the coordinator's CPU from 21 to 17.5 s, and the sites' from 25 to 20 s |
| A fit's centres and spreads keep only nine bits, so that its design is exact | the sites' CPU fell by 10 to 23% in four alternated runs |
| `sigmoid(s)` for `1 / (1 + exp(-s))` in a fit | none that showed in those runs |
| Jobs of 16 columns, side by side | not measured: three cores cannot show it |

**What failed.** A general loop for extremes that counted ties without a branch took 2.6 ns a cell, against 1.7 ns with the branch. Only the loop for flags, at 1.0 ns, was kept.

**Wrong guess.** I expected probes to be a validation's cost. Checks of ranges were 65% of the largest site's time, and are still half of it, in a fit too.

**What is left.** A column of information values costs the coordinator about 2 s, since the search is interpreted five times: once, twice perturbed, and twice with ranges. Nothing in it is rounded but the last logarithm.
