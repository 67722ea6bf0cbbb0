# Scores that tie

Component: accuracy. Status: superseded by [0212](0212-rounding-within-rows.md).

*Superseded by [0212](0212-rounding-within-rows.md): sites now perturb the arithmetic within rows.*

**Problem.** `sum(C %*% (points / 10) > 1012.3)` on whole-number codes was returned 1.2% off NumPy (`0099`). Many rows tie with
the threshold, and the order of the product's terms decides each. A twin got the same weights, and so the same ties.

**Options.** Only the last was built.
- *Nudge the product where it is compared.* Then `s < max(s)` compares a nudged score with a plain one, and is refused.
- *Nudge every product in every twin.* Every job would pay, and a long plan's one twin leans one way only.
- *A new step at the sites.* It would have to be added to the protocol, the kernels and the approvals.
- *Nudge the weights, in scripts that can tie.* **Chosen.**

**Design.** A product is a *score* if all its weights are simple fractions, and a weight or a scale that the script gave its
column is not dyadic (`Scores`, until `77c5c15`). Fitted weights are not, unless they were rounded. If a score reaches a comparison, a rounding,
a sign, a root or a filter (`Ties`), the script starts again with two twins. Their scores' weights are 4 to 8 units in the last
place higher, and lower. That is seen before the fragment is sent, so with literal weights no round trip is lost. If no row
ties, the twins agree with the script to the last row.

The nudge follows from the weights alone. So `Approver` rehearses both twins, and binds their weights as it does the script's.
An approval of a script with decimal weights must be drafted again. The twins' fragments are ordinary ones, and the gate judges
them. The drift in a refusal tells roughly how many rows tie, as it always has for a threshold that comes from the data.

**Measured.** The five tied scripts in `edges.py` are refused under three plans. The four with a threshold between two scores,
with eighths, or with continuous data are returned. `test_approved.py` has both kinds at sites that admit only approved scripts.

## Decimals that are stored in the data

**Problem.** `sum(rowSums(tenths) > 204.3)` and `sum(tenths %*% points > 1012.3)` were still returned, and stood in the suite as
expected failures. The coordinator cannot tell stored tenths from whole numbers, whose ties are exact and must be returned.

**Options.** Only the last was built.
- *Ask for a count of the rows whose cells are all dyadic, as `Bound` does.* It is one more question about the data, and one
  decimal in one row would make every exact tie suspect.
- *Let each row work out its own nudge.* **Chosen.**

**Design.** If a row's sum, or a product with whole or dyadic weights, reaches a discontinuity, the script starts again with the
same two twins. In their aggregates `LeanSums` moves the sum by its `Slack`, which is written in the steps that sites already
have. It is 2^-49 of the terms' sizes. It is zero in a row whose cells are all multiples of 2^-20, and in one with so few terms
that every order rounds alike. So whole numbers, a difference of two columns and a value picked by indicators tie as before.

The sum leans only beneath a discontinuity and in a minimum or a maximum. Elsewhere it stays linear, so tables and sums across
partners are untouched. A sum of indicators starts no twins, and nor does a comparison of single columns. A script that does
start them pays for two twins that read the summed columns four times. That cost was not timed.

A rehearsal cannot know whether weights from the data will be whole, so an approval admits the slack of every product beneath a
discontinuity. Approvals of scripts with such a sum or product must be drafted again.

**Measured.** Of the 24 scripts in `ROW_SUMS` of `edges.py`, the nine that tie are refused and the rest are returned, under three
plans. `test_approved.py` has whole, clear and tied sums at sites that admit only approved scripts.

**Wrong guess.** That a term could count as just 1 or 2. Every placeholder weight counted 2, the approval bound that, and honest
twins were not admitted.

**Left.** These are known from the design, and have no case in the suite.
- Every double above 2^32 is a multiple of 2^-20, so decimals of that size pass for exact.
- A factor whose columns are partly whole and partly fitted gets no slack.
- The slack follows the terms as written. If a site folds a large shift into a product, its error may be larger than that.

**Since.** `0149` has scripts for these, and replaces the nudge and `Scores`.
