# Runs that agree by luck

Component: accuracy. Status: current.

**Problem.** The README named three ways in which the check could miss. One went with the sample (`0210`). For the others,
`LuckyAgreementTest` was written from a reading of each central operator. It runs scripts that have no one answer on 20 tables.

| Rounding decides | Scripts | Returned before `6dbf3c6`, of 20 | After |
|---|---|---|---|
| a test of a sum that should be 1 | 3 | 4 to 11 | 0 |
| a cast, a range's length, a rank or a code | 5 | 13 to 17 | 0 |
| a test for zero, or for equality of cells | 5 | 9 | 0 |
| the order of two totals that are nearly equal | 6 | 13 to 20 | 0 |
| the side on which a descent leaves a saddle, or the minimum after a chaotic start | 3 | 8 to 16 | at most 1 |

**Causes, and what was done.**
- *Operators that jump did not say so.* Sorting, casts, indices and tests for zero now report their margins, as comparisons did.
- *A rounded value that came out whole passed for a count.* Each central value now knows whether it rests on an inexact aggregate.
- *Equal cells of one aggregate got equal noise.* In the amplified pair each cell has its own, and the pair is now an exact mirror.
- *No noise makes two values equal.* One run of the thorough check takes values within 2^-46 for equal.
- *An addition swallowed the noise:* `0.3 + mean(x)` was the same in every run, and seeded a chaotic map. Such a sum of two numbers is disturbed.
- *Runs that part can meet again,* in the same one of two minima. If they were ever 2% apart, there are eight runs in all.

**Options for runs that part.** To refuse them would refuse every descent that starts with long steps on a convex loss. Eight runs of
every job would cost four times the arithmetic. So the miss is rarer, at 1 in 256 for a fair choice, and is not closed.

**The price.** Late runs need round trips of their own. LSQR that goes on after it has converged takes 20 instead of 5.

**Wrong guesses.**
- *That 0.1% is far.* In a burst of 30 jobs on 200,000 rows, 11 of the 12 conjugate gradients then got eight runs. In NumPy two such runs are up
  to 0.2% apart on their way. Runs are now compared by stretches of eight turns, so that a chaotic run is far even by 2%. The search directions
  of the weighted and the Newton examples still parted by that much, so values that die away are now left out.
- *That comparing the runs' margins would do without knowing which values are rounded.* On 2 of 20 tables the perturbed run landed on the same 1.0.
- *That a mirrored pair agrees in its leading 28 bits.* After a loop it was seen on one side of a tie. Errors now depend on 14 bits.
- *That a search for a cut-off ends on opposite sides if the rows change sides at each small step.* It did by the parity of its steps. They change
  sides once now, when the steps are smaller than the error.

**Distributions.** The same reading found that small tails and their quantiles had few right digits, alike in every run: they were taken from
`1 - p`, or searched to an absolute 1e-14. They now come from Commons Statistics, by the smaller tail.

**Left.** A draw that is far too small (`0130`, `0150`). No finite number of runs rules it out. [`docs/accuracy.md`](../docs/accuracy.md) lists what else is.
