# E12: cells of X'X whose roundings lean one way

Component: accuracy. Status: current.

**Found by** an independent model-run test of answers on books with repeated amounts, sorted by size.

**How it showed.** Jobs completed 2e-9 to 9e-9 off: a weighted mean of a nearly constant column (at least 9 of 150 books), the residual sum of squares of a close fit (19 of 240),
the squared gap between a partner's amount and the lender's (12 of 60), and `lm` and `inv` of two close columns (2 of 60). Some had an estimated error of 1e-14.

**Cause.** A site added 128 rows plainly, and then 64 such sums. With repeated terms those roundings all go one way, so a cell was up to hundreds of last places off, and the perturbed runs moved it by one or two.
The coordinator then let such cells cancel by up to 1e5. It gave the result an error of its own only below 2^-16 of its terms. Above that, the cells' errors were whole places, which could cancel exactly.

**Fix.**

- A share is handed in to the compensated sum after 4 panels.
- A fraction that keeps between 2^-21 and 2^-11 of its terms is perturbed by 3 times their last place, and a sum of squares by 12 times. The job is then refused under that plan, and runs as written.

The second alone, with 12 for all results, made the first three kinds right or refused on all the books that were tried: 124, 240 and 60. It left `lm` and `inv` wrong on 2 of 60, since the script itself cancels there.
With the first none is wrong, and the worst error fell from 3.9 times its estimate to between 1.1 and 1.3 times.

**What failed.** A factor of 12 for all results refused two right products in `ReorderedArithmeticTest`. A factor of 3 for all left 5 of the 60 gaps across a partner wrong.

**Why a window.** A smaller remainder fails by the usual errors if it is written. Otherwise it is a converged gradient, to which larger errors were not given for fear of refusing ordinary fits. Whole results are left alone, since they are counts as a rule.

**Left.** A product across sites that cancels and is no sum of squares has only the smaller factor, which may not cover it. A panel's own 128 rows are still added plainly, so the estimate has no margin to spare on such books. A remainder under 2^-21 that is a small part of an output is judged by the usual errors.

**Cost.** A result that cancels by more than about 10,000 (a sum of squares) or 40,000 takes a second attempt. Across a partner it is refused, as were nearly all of those 60 books, though most had been right.
A wide table's threads take its lock 16 times as often. That was not timed, and the figures of speed are from before it.

**Tests.** `LeaningCellsTest`, and `GramKernelTest.smallPanelsAfterALargeOneAreNotRoundedAway`.
