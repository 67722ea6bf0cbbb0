# One sum for all of a job's runs

Component: accuracy. Status: current.

**The problem.** After [6301](6301-perturb-the-table-and-not-the-cells.md) each perturbed run still had the sites sum its own columns. A solver on logarithms asked for its means, its squares and X'y six or seven times each.
A descent took two round trips for nothing else. They were a quarter of the largest lender's time ([6002](6002-where-the-time-goes.md)).

| Option | |
|---|---|
| Bound every error, as for the table | A moved mean would move a deviation by five places times mean over deviation, which is 80 for a credit score's logarithm. The true effect is nil. By estimate it would cost descents their proofs |
| Take a column's size from the sum's magnitudes | A site tells those only if the terms cancel by 2^16, so logarithms of both signs could be 65,000 times their sum |
| Ask for the label's sum of squares | It releases something that no approval has |
| **Algebra for shifts and scales, and a bound for the rest, with sizes from the script's own squares** | Chosen |

**A mean comes before its column's size.** So the script's own run goes on alone, for at most four rounds in a job, and the others catch up from its replies. If no size turns up they ask as before.

**A label has no size,** so the first perturbed run's X'y is real. The median of its moves over its steps is the label's sum. What is left shows how far each column's errors carry, and the other runs get once to twice that.
The two amplified probes are not asked of a sum that stands in: its columns are known to move by under 2^-36 of their size.

**It refuses nothing, and steps nothing.** A job that is not vouched for, or a descent that is not proven, is tried again with perturbed cells.

## What went wrong first

- A sixteenth of the bound on a logarithm's rounding let a balanced column of two values through, where perturbed cells refuse it. The whole bound widens a descent's proof by only 5 to 13%.
- Without the label's sum, steps were bounded like other errors, and one solver's estimate rose from 2.3e-10 to 6.3e-10. With it, nine solvers' estimates are 0.55 to 2.3 times those with real products.

## What it gains

| Wide sums that a job on logarithms asks for | Before | After |
|---|---|---|
| A descent | 10, in four round trips | 2, in two |
| A solver | 20 | 4 |

The first 30 jobs of seed 81202 were put to its second lender alone, at 420,000 rows, on four cores of a busy machine, once each. The sites already shared their summaries of columns between jobs.

| | The lender's CPU, s | Its passes | Most of a job | Perturbed logarithms, share of samples |
|---|---|---|---|---|
| Before | 115 | 55 | 23 | 6.9% |
| Means and squares | 116 | 57 | 25 | 6.2% |
| Before, at a later commit | 129 | 70 | 21 | 5.5% |
| Those and X'y | 88 | 48 | 14 | 2.7% |

**So means and squares alone gained no CPU:** the shared summaries had made their twins cheap already. They save a descent two round trips.
The second pair overstates the gain, since work that did not change also took a fifth to four fifths longer in its first row. The whole burst was not run.

**Left.** A solver that carries its residual also asks for a table of its columns with the label, and each run still has its own.

**Tests.** `OneTableTest`. The fuzzer's `designs` gave no wrong answer in 400 scripts, before X'y was shared, nor in 900 that were changed to magnify a mean, a deviation or a cell of X'y, with `gram=scan`. Those 900 are not in the repository. Nor did 300 of `scripts`.
