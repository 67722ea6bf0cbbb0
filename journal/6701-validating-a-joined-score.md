# Validating a joined score by waves, and not by a histogram

Component: joins. Status: current.

**Problem.** A joined logit could be fitted but not validated, since no site has a row's score. The first design had a histogram: each site rounds its part, a lookup gives shares of each bin's count, and a secret comparison clears the counts.

## Why not the histogram

Each lender's bin needs none or 50 rows of each class, and the lenders must share their edges. So the smallest lender's defaults set the number of bins. The table is from NumPy, with about 7.5% defaults,
and gives the range over normal, Student-t(3) and skewed scores. The smallest lender has 2,000 and 4,200 rows.

| | Error of the AUC, 6,000 rows | 210,000 rows | Of the KS | Of the top tenth's mean prediction |
|---|---|---|---|---|
| Exact bins, 2 to 6 of them | 0.04 to 0.07 | 0.011 to 0.018 | | |
| 16 harmonics, slope 1.7 | 1e-4 to 6e-4 | 1e-4 to 6e-4 | under 0.006 | 1.5% to 9% |
| **16, slope 1.1** | under 7e-5 | under 3e-5 | under 0.008 | under 0.5% |
| **32, slope 1.1** | under 4e-5 | under 8e-6 | under 0.006 | under 0.3% |
| 32, slope 0.7 | under 3e-5 | under 1e-6 | under 0.007 | under 0.4% |

The bureau lifts the AUC by about 0.013, which the bins could not show. A local score is already ranked by each class's harmonics, with certain bounds, so the same formulas serve.

**Wrong guess.** I took the slope of 1.7 from the local ranking, where it spreads the scores evenly. That pushes the top decile against the end of the range, where the series ripples. At 1.1 the bounds are a tenth wider, and at 0.7 half again.

## Ways to get the harmonics

| | Bytes a row | |
|---|---|---|
| Masked products, since a harmonic of a + b separates | about 1,300 for 16 | No new protocol. But each table also tells the harmonics of a, b and a - b, which is four times the sums. And the position is linear in the score, so tails wrap around |
| Shares of a one-hot vector from the dealer, and smooth sums of that histogram | 2,048 for 256 cells | Each part must be rounded and clamped, so no bound is certain |
| **The fit's own sigmoid, opened under a mask whose waves the dealer deals** | 1,214 for 16, and 2,238 for 32 | Exact, so it passes the accuracy check like any sum. The stream, tickets, retries and certificates are the fit's |

The label is opened as one masked bit, and rows outside the cohort have the position 0, which the lender takes off its share. The fragment is an ordinary `Cross` in one spelling (`ScoreWaves`), so a pooled run needs no code.

## Measured

Three lenders with 18,000 rows, linked, under the library. The AUC was off by 3e-5 and the KS by 0.002. The ten bands' rows were within 13 and their defaults within 4, with the blur, and their mean predictions within 0.4%.

With two flags for columns, the first bands were off by 20%: an edge lay between two heaps that the harmonics could hardly tell apart. Heaps show in the highest harmonics, and an edge is now kept there only if the certain doubt is under 0.3% of the rows.

On the generated tape with real keys, at two lenders with 46,200 rows, a third was validated under the library. That was not compared with a pooled run.

| Fit | |
|---|---|
| Weights of evidence, on all rows | AUC 0.670 within ±0.04, in seven bands. The validation took 11 s and the fit 50, on busy cores |
| Clipped at 1%, on the other two thirds | AUC 0.672 within ±0.06, in six bands |
| Seven raw balances | `NUMERICALLY_UNSTABLE` in the fit, vouched for to 9e-9 |
| Weights of evidence, on the other two thirds | `CROSS_SITE_ROWS`: the partner is asked for its bins under the lenders' fold |

## Left

- That validation took five passes and five streams, one for each run and probe of the accuracy check. A fit is exempt from perturbed rounding, because it measures its own error. Waves do not, so I did not exempt them.
  Sharing the stream would save little: a pass is 70 times its bytes.
- The log loss and the Brier score would need another function of the score, whose largest terms nobody has certified.
- No weights, and no folds. A heavy-tailed score is not spread out by a second turn, as a local one is, so its bounds are wider.
- Whether the partner's part is nearly constant within one class is known only through the sets that the stream counts.
