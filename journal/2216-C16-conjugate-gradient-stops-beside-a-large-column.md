# C16: `ridge_cg` gave about 0 for every coefficient beside a very large column

Component: library. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** Beside the square of an income of five million, two slopes of 2.98 and -0.98 came back as 1e-27, under an estimated error of 8e-14.

**Cause.** The loop ends when the residual has fallen by 13 digits. One step along the large column does that, in the perturbed runs too.

**Fix.** Where the columns' norms differ over 99-fold, the script scales X'X, which it already has, and solves it directly.

| Other ways | Result |
|---|---|
| Keep the loop, and measure each column's residual in its own unit | Built. The accuracy check refused all three test fits |
| Precondition the loop by the diagonal | Not built. Where large columns depend on each other, it would end at the least solution in scaled units, which is not the ridge's |

| Add the penalty below along any eigenvector of X'X under 1e-12, if the label has no part along it | Built. Rounding decided that test, and a wider margin would take a total that is off by a cent for exact |

**What the fix broke.** An independent model-run test of it found an amount beside all the levels of two text columns refused: `solve` magnifies rounding along the levels' dependence, which the loop never entered.
A ridge has no part along an exact dependence, so the script now adds a large penalty along it, which changes nothing but the conditioning. It looks only among flags, whose cells of X'X are counts.
At first it took any column for a flag whose squares added up to a whole number. A further model-run test showed that every standardized column does, and got coefficients that were 1.4e-7 off. A flag's squares must now equal its sum.

**Cost.** Amounts that depend on each other, beside a much smaller column, are refused unless the penalty settles them. Columns of unlike sizes take an eigendecomposition at the coordinator.

**Tests.** The last four of `test_misread_arguments.py`.
