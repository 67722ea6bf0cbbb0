# A zero whose terms cancelled

Component: accuracy. Status: current.

**Problem.** Since [1790](1790-plain-sums-compensate-each-addition.md), a plain sum of matched pairs is exactly 0 in any order of the rows. No perturbed run moves a whole sum, and `WholeSums` doubted every whole sum but zero.
So `sign(sum(x))` was answered, where NumPy gives rounding noise.

| Option | |
|---|---|
| Stop compensating | brings back the one-sided errors, and adjacent pairs still give 0 |
| Perturb every sum that cancelled to a whole number | moves exact sums of signs and counts too, which only a proof could then return |
| Let a site say with each sum whether its terms were whole | one more bit about rows in every answer, and a change of protocol |
| Doubt every zero | a zero has no size from which to make a range |
| **Doubt a zero at the size of its terms** | taken |

The gate tells that size already, and a table's diagonal does too. It reached the planner as `balances`, and now goes on to the history of aggregates (`Demand.balanced`).
The rest is as for any whole sum. Only if the doubt matters are the sites asked, by the check that they had. A sum with no terms has no size, and is never doubted.

**Measured** on a cluster: 34 zeros, each in 9 uses, with the pairs adjacent and shuffled. Before, 36 of the 612 results were wrong by the fuzzer's judge. Now none is.
Zeros of whole numbers, of quarters, and of columns that share no row are still returned, with the one exception below.

**What failed on the way.**

- `2 + sum(x - mean(x))` was refused. The mean's new range reached the rows, and a zero was allowed no kink at all. It is now allowed one by the size of its terms.
- A sum of 1e10 and -1e10 in turns was refused, since a site confirmed only terms whose sizes add up to under 2^35. That limit leaves room for 256ths. For whole terms it is now 2^43, and a larger zero is refused where it matters.
- `2 + 1e9 * sum(x - mean(x))` was still returned when both sums were read from one table. The cell's error dropped out, and the runs moved by 1e-26. A table without squares now keeps the sizes of its cancelled fractions too.

**Wrong guess.** That flags centred in the file share this root. Their sum is not exactly 0, and was refused before as well. Their one-sided rounding in products ([1534](1534-a-shift-in-two-parts.md)) is as it was.

## What remains

- Zeros in a table of over 4,096 cells are not doubted. Its check asks whether whole columns have few bits. An amount that is zero throughout one category would fail that, and put every count of the table in doubt.
- The sites answer for a whole aggregate. So a zero of whole numbers in `colSums(D)` is refused, where it matters, if another column's fractions cancel. That was so already beside tenths with a whole sum.
- As with other whole sums, none is doubted after the fourth turn of a recipe that rests on its loop.

**Test.** `CancelledSumsTest`.
