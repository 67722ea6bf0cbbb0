# An AUC without bins

Component: library. Status: superseded in part by [7800](7800-a-models-review.md).

**Problem.** One validation gave its AUC as "0.225 to 1.000". The bounds of [0255](0255-auc-from-bins.md) let each rank be off by a whole unlabelled bin, and a bin needs 50 rows at the smallest lender.
The ranks were slow too: their 128 clamps in each row made checks of ranges 65% of a site's time. And they could not take weights, or give a standard error.

**Options.** Only the last was built.

| | Verdict |
|---|---|
| Sums of a lower and an upper step function of the ranks | Halves the width, but is still bound to the smallest lender. Whole coefficients would also tell how events divide among small bins |
| Steep sigmoids at many thresholds | They are filters in all but name, and rule 4 rightly refuses those in the tails |
| Power moments of each class, with the bounds of Chebyshev, Markov and Stieltjes | Bounds each distribution by itself, so the AUC gets both classes' slack. Worst in the middle, where the rows are |
| Harmonics of each class, with Vaaler's bound | Bounds the AUC directly, in closed form. Takes weights, needs no probe, and is linear in the label, so it works across sites |

**How it works.** Any map that keeps the order puts the scores at positions u in (0, 1). Then [u1 > u0] = 1/2 + (u1 - u0) - saw(u1 - u0), with a tie as a half. Vaaler's polynomial of degree K is within
Fejer's kernel / (2K + 2) of the sawtooth everywhere, and the mean of either over all pairs is a sum of products of the classes' harmonics. The same with a fixed u1 bounds the KS from above.
A mean of the gap under a positive kernel bounds it from below. The map decides only the width: a sigmoid of the standardized score, after a signed logarithm if its spread is large, and then up to three turns of its own smoothed ranks if rows crowd.
A second pass sums the squares of each row's smoothed rank in the other class, which is DeLong's variance.

K is 16, 32 or 64, by the likely size of the rarer class at the smallest lender. Fifty harmonics would tell fifty events' scores, so the least K keeps to 33 sums. The guess is from the pooled event rate, and is too high
for a lender whose own rate is under a quarter of that. Only the coordinator sees the sums. An analyst gets seven numbers.

| | AUC and its bounds | Its error | KS and its bounds | Its error |
|---|---|---|---|---|
| 4,454 public loans; the smallest lender has 312, and allows one bin | 0.7732 (0.744 to 0.801) | 0.00008 | 0.404 (0.399 to 0.486) | 0.006 |
| The same, weighted by amount | 0.7723 (0.741 to 0.802) | 0.0002 | 0.400 (0.393 to 0.495) | 0.002 |
| 9,000 rows, with codes of -999999999999 and 99999 | 0.6403 (0.624 to 0.657) | 0.00002 | 0.265 (0.265 to 0.290) | 0.003 |
| 9,000 rows, of which 30% are -Inf | 0.4949 (0.441 to 0.549) | 0.00001 | 0.017 (0.016 to 0.313) | 0.001 |

These are without blurring. The standard errors were within 0.05% of DeLong's on the pooled rows. On 210,000 rows, where bins are plenty, the AUC's bounds went from 0.648-0.663 to 0.647-0.663, and the KS's upper one from 0.250 to 0.239.

**What is left.** Harmonics cannot tell a tie from a near tie. Bins that are known to be one value narrow the bounds again, but a fold asks for no bins, and an infinite value is never known to be a whole bin.

**Wrong guess.** I first made the harmonics by doubling angles, to save calls of `sin`. A validation took 19 s, as before: the check of ranges costs about the same for a product as for a sine, so what counts is cells.
A product of 16 low and 16 high waves has a sixth of them.
