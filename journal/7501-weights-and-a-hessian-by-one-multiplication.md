# Weights and a Hessian, by one shared multiplication

Component: joins. Status: current.

**Problem.** A joined logit had no weights and no standard errors.

**Weights.** The shares of the sigmoid are multiplied by a factor that one site knows (`SharedWeighing`). The product of the two masks goes into the mask of the rescaling, so the dealer sends no triple: 22 bytes between the sites, and 27 from the dealer.
A factor has 41 bits, and is rounded at random, since a class weight would otherwise err alike in every row.

| Hessian of 32 columns | Bytes a row on the partner's link | |
|---|---|---|
| Fourth-order differences of gradients | 17,000 | No new protocol, but only about 1e-8 on a small book or a rare flag (derived) |
| A pass for each column, with the slope for the curve and the column for the weight | 5,000 | |
| **The same, eight columns to a pass** | 1,800 | 13 gradients' worth. It grows with the columns, so the library stops at 64 |
| The design's second stream | 450 | A third protocol, with a certificate for each cell. It would serve 400 columns |

The sites judge such a pass as the gradient at that point, since differences of lawful gradients give the same cells. `fitLogit` asks only if the plain X'X may leave.
On 80,000 rows of the tutorial at three lenders, with 6+1 weights of evidence, coefficients and standard errors equal statsmodels' to 2e-13 and 7e-14. The Hessian also guides the second descent, so that fit took 24 passes with it and 24 without.

**Wrong guesses.**

- That X'X of a scorecard would pass as a masked product. Each bin counts as a filter there, and some two bins always share a few rows. Weights of evidence in three bins or more are now exempt, as they are locally.
- That the ridge and the balanced weights had to be rounded for all runs of the accuracy check to share a fit. They share it as they are. Rounding to 41 bits made each a near tie, and one fit took 119 gradients in place of under 32.
- That a drift of 2.5e-9 on correlated columns came from BFGS stopping at its first longer step. Most of it stayed with the exact Hessian, so it is the cover's noise. The search now waits three steps for a gain all the same, which took that case to 5e-10.

## A dealer's anchor

The dealer tells the lender the head of its log after each pass, and the coordinator keeps it with the anchors of sites that are not listed. Each stream brings the anchor back. A dealer that lacks it tells no more heads, so the anchor stays.
It does not stop serving as a site does: a lender carries the anchor, and one lender's wrong word would then stop everyone's fits.

## A second partner is not built

The arithmetic is small. The further partner sends the lender its part under a mask that the dealer folds into the score's, and gets the residuals under its own stream's masks.
The rest is not: a step with three sites at the coordinator, a floor of three factors, for which the secret count has no form, and rules between the two partners' gaps.
