# E12: A moved pivot multiplied errors that lean one way

Component: accuracy. Status: current.

**Found by** an independent model-run attempt to break the fix of [E12](3704-E12-cells-whose-roundings-lean.md).

**How it showed.** A book has 170 loans of 432.27 and then 11,830 of 2.81. `inv(X'X)` and `lm` of two close columns completed up to 3.1e-9 off, in 40 of 800 jobs.

**What failed.** The finder blamed the 128 rows that a panel adds plainly. Adding them in runs of 16 passed its unit test, and left 42 of 800 wrong on real processes, so it was taken back.
A simulation of the site's sums then showed that no order of plain sums errs by more than 1e-10 on these books. With the site's guessed pivot it did:

| Rows or sums added plainly, level by level | Books over 1e-9, of 400 | Worst |
|---|---|---|
| 128, 4, without a pivot | 0 | 5.6e-11 |
| 128, 4 | 294 | 1.4e-8 |
| 16, 32 | 81 | 4.6e-9 |
| 16, 8, 4 | 30 | 1.8e-9 |

**Cause.** The pivot comes from the first rows, so every small loan became a large term, and all of them rounded one way. Moving the table back to a pivot of zero then cancelled sixty times.
The fix of E1 lets such a move lose eight bits untold, which is more than the check's margin.

**Fix.** It may lose three bits. Beyond that the table is summed again. On real processes 620 of the finder's 800 jobs are now right, and 180 are refused. Those books were aimed at the limit of what can be vouched for.

**Cost.** One more pass for more tables of sorted books, once for each version.

**Test.** `CancelledCellsTest.aFewLargeLoansAtTheStartCostTheOthersNoDigits`, seen to fail first.
