# C16: `ridge_cg` gave about 0 for every coefficient beside a very large column

**Found by:** an independent model-run test of the clients.

**How it showed.** Beside the square of an income of five million, two slopes of 2.98 and -0.98 came back as 1e-27, under an estimated error of 8e-14.

**Cause.** The loop ends when the residual has fallen by 13 digits. One step along the large column does that, in the perturbed runs too.

**Fix.** Where the columns' norms differ over 99-fold, the script scales X'X, which it already has, and solves it directly.

| Other ways | Result |
|---|---|
| Keep the loop, and measure each column's residual in its own unit | Built. The accuracy check refused all three test fits |
| Precondition the loop by the diagonal | Not built. Where large columns depend on each other, it would end at the least solution in scaled units, which is not the ridge's |

**Cost.** Columns of unlike sizes that also depend on each other are refused, unless the penalty settles them.

**Tests.** The last two of `test_misread_arguments.py`.
