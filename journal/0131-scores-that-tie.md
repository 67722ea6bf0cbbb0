# Scores that tie

**Problem.** `sum(C %*% (points / 10) > 1012.3)` on whole-number codes was returned 1.2% off NumPy (`0099`). Many rows tie with
the threshold, and the order of the product's terms decides each. A twin got the same weights, and so the same ties.

**Options.** Only the last was built.
- *Nudge the product where it is compared.* Then `s < max(s)` compares a nudged score with a plain one, and is refused.
- *Nudge every product in every twin.* Every job would pay, and a long plan's one twin leans one way only.
- *A new step at the sites.* It would have to be added to the protocol, the kernels and the approvals.
- *Nudge the weights, in scripts that can tie.* **Chosen.**

**Design.** A product is a *score* if all its weights are simple fractions, and a weight or a scale that the script gave its
column is not dyadic (`Scores`). Fitted weights are not, unless they were rounded. If a score reaches a comparison, a rounding,
a sign, a root or a filter (`Ties`), the script starts again with two twins. Their scores' weights are 4 to 8 units in the last
place higher, and lower. That is seen before the fragment is sent, so with literal weights no round trip is lost. If no row
ties, the twins agree with the script to the last row.

The nudge follows from the weights alone. So `Approver` rehearses both twins, and binds their weights as it does the script's.
An approval of a script with decimal weights must be drafted again. The twins' fragments are ordinary ones, and the gate judges
them. The drift in a refusal tells roughly how many rows tie, as it always has for a threshold that comes from the data.

**Measured.** The five tied scripts in `edges.py` are refused under three plans. The four with a threshold between two scores,
with eighths, or with continuous data are returned. `test_approved.py` has both kinds at sites that admit only approved scripts.

**Left.** Decimals that are stored in the data and get whole weights, and `rowSums` of decimals. The coordinator cannot tell
stored tenths from whole numbers, whose ties are exact and must be returned. Only a site could. Two scripts are in the suite as
strict expected failures.
