# The fuzzer on columns with few values, and 50 million such rows

Component: accuracy. Status: record.

**The problem.** No family of the fuzzer had found [WA1 to WA3](9000-keep-the-digits-or-state-the-loss.md). Its columns were mostly continuous, and its scripts seldom magnified a sum's last digits.

**The new family,** `ledgers`, draws books of postings that nearly balance at each lender, and of rates with an APR just above them. Their rows are in a fixed pattern, shuffled, or sorted, and
the last part is appended after the sites have kept X'X. A hundred scripts use each book, several at once, so tables are shared. They write nets, ridges, and the late digits of one cell.
The oracle's extended precision now adds a long product in parts, since equal terms would use up its further bits too.

| `ledgers`, 600 scripts from seed 9,000,000 | Returned | Wrong | Stable ones refused, of 107 |
|---|---|---|---|
| Before the fixes | 350 | **23** | 7 |
| With exact products and the tables' fixes | 371 | **9** | 7 |
| And with the sizes of rounded terms | 345 | **0** | 6 |

The last fix was made from these seeds' findings, so the last row is no fresh trial. `scripts`, on the 4,000 seeds that CI runs, had no wrong answer after the fixes, and 57 of 3,209 stable scripts were refused (1.8%).
Those seeds were not run on the older code. Fresh runs of it had refused [1.6% and 1.7%](8806-a-wrong-answer-beyond-the-range.md). **The two fresh runs of 5,000 are still to be made:** the machine was needed for the test suite.

## How the error grows with the rows

One lender, with five columns of a few values each, sorted by the postings' side. The reference is exact, in fractions. Each figure is the relative error, and then the stated one, at a tolerance of 1e-5. One run each, after the fixes only.

| Rows | `sum(amount * side)` | `colSums` | `t(amount) %*% side` | X'y, centred | That net as a cell of X'X | A ridge on a rate and its APR |
|---|---|---|---|---|---|---|
| 50,000 | 0; 4e-14 | 2e-17; 4e-14 | 0; 1e-14 | 1e-15; 2e-12 | 3e-10; 4e-9 | 3e-12; 6e-9 |
| 500,000 | 0; 3e-14 | 2e-17; 2e-14 | 0; 1e-14 | 3e-15; 9e-13 | 3e-10; 6e-9 | 2e-11; 7e-10 |
| 5 million | 0; 3e-14 | 3e-17; 2e-14 | 0; 9e-15 | 2e-15; 1e-12 | 3e-10; 9e-9 | 3e-12; 1e-9 |
| 50 million | 3e-17; 3e-14 | 2e-17; 2e-14 | 3e-17; 1e-14 | 2e-15; 8e-13 | 3e-10; 4e-9 | 9e-12; 6e-9 |

Every error is at least 12 times under its estimate, and none grows. The net here is a fixed share of the amounts. The cell's error is a fixed share of them too, as a lean is, so on a
book whose net stays the same it would grow with the rows, and its estimate with it.
