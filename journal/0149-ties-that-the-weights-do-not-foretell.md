# Ties that the weights do not foretell

Component: accuracy. Status: superseded by [0212](0212-rounding-within-rows.md).

*Superseded by [0212](0212-rounding-within-rows.md): sites now perturb the arithmetic within rows.*

**Problem.** `0131` took only simple fractions for a sign of ties, and listed three gaps. Scripts were written for those and for others
(`UnlikelyTiesTest`, `edges.py`). Each of these has no one answer, and was returned at `191dab0`:

| Script | Why no twin saw it |
|---|---|
| `rowSums` of tenths near 5e9, against a threshold | every double of that size passed for exact |
| `C %*% (points / sqrt(7)) > 7 / sqrt(7)`, or weights with seven decimals | the weights looked fitted, but the twins had the same ones |
| a factor with one whole and one fitted column | it got no slack |
| a fitted score against that of a typical borrower: 4 of 6 | a long plan's one twin fell on the script's side |
| `same > mean(same)` on a constant column | on all three fresh seeds, each on 8 cores, the mean was further off than the twins' noise |

A bisection for the cut-off of a discrete score also passed the first repair, 6 times of 6. It ends on a tie by design. The third gap,
a shift that a site folds into the weights, has four scripts in `edges.py`. None of them came out wrong.

**Options.** Only the last was built.
- *Leaning twins for every product beneath a discontinuity.* A model that prints its accuracy at the end would start again, and
  their slack does not stack in the scan.
- *Louder twins throughout.* A loop that stops early drifts no further under loud noise, and would be let through (`0050`).
- *Look for a tie cheaply, and pay only if there is one.* **Chosen.**

**Design.** `TieScouts` asks the script's own question twice more in the same round trip. Where an operand has a discontinuity, its weights are
moved by 2^-46 of themselves, up and down. So is any constant that the twin does not share, by 2^-44. If no cell moves by 1e-10, no row is that
close. If one does, the script starts again with twins that can tell an exact tie from a rounded one: leaning twins for sums, and loud
ones for thresholds. Simple fractions still start the leaning twins at once (`Ties`).

The two mechanisms of `0131` are now one, and the language knows nothing of it. `Slack` serves every sum and product:
- A row is exact if no cell loses a bit by being added to twice the sum of the terms' sizes. That holds at any size, and for each column.
- The twins add up the cells as the script wrote them, where no site can fold a shift or a scale. The true value lies between the two.
  So if both agree with the script, every order of adding does.
- It has no comparison or mask any more, which the gate would have judged as a filter.

A search follows a steady lean, and ends on either side by chance. So once a line's thresholds move by less than 2^-50, its lean changes
sides (`Leaning`). Making it waver in every other round was tried first, and still returned 3 of the 6.

**Measured.** All of the above are refused. Whole numbers of 2^40, a rate picked by indicators, and `s < max(s)` are returned. Scouts
cost no round trip, and the burst has none. Approvals of scripts with a product beneath a discontinuity must be drafted again.

**Wrong guess.** That a sum should lean only at its discontinuity. The two pieces of a "stable sigmoid" then no longer met, and the gate
refused scouts and twins as filters of a few rows. It leans throughout such an operand now.

**Left.** A loop that keeps changing its weights is scouted for its first four changes only, or it would do twice the work. A tie that
it meets later is seen only if a twin falls on the other side. So is a tie between cells at the centre, and a search that stops within
a few units in the last place of its tie, but before its steps are under 2^-50.
