# K19: fit the remainder, and guess nothing

Component: library. Status: current.

**The problem.** [6300](6300-K19-a-remainder-must-be-rounding-and-say-nothing.md) left a remainder of a few last places out of a penalized fit, unless it predicted the label. Against fractions on the stored doubles, on the 4,000 rows of `test_slopes.py`, leaving it out is off by:

| Column | A twelfth | A rate of 1.0873 | A computed sum of 12 items | A total in cents | One of 1e8 in cents |
|---|---|---|---|---|---|
| Relative error of a ridge's slopes | 4e-10 | 5e-9 | 3e-9 | 2e-8 | 4e-5 |

So it took no hostile book: the tests themselves asked for slopes that miss exact arithmetic.

| Option | |
|---|---|
| Close the two holes of the statistical test | The second and third columns stay wrong |
| Refuse if the remainder moves the slopes by over the tolerance | It refuses a computed total, or a converted amount, on any large book |
| Accept a column that some formula of the others gives bit for bit | There are too many formulas and orders |
| **Sum the remainder without error, and fit it as the relation's column** | Chosen. It is a change of basis, so nothing is assumed of the remainder |

**One reading remains.** If every cell is the double nearest to a decimal of four places, and the relation holds in those decimals, there is no remainder. The file said 0.10, and the slopes are exact for that.
The test is exact too: adding and subtracting 3 × 2^51 rounds. Without this, the slopes of a total in cents would rest on its binary rounding.

If a site refuses the remainder's sum of squares, the columns are fitted as stored, under the ordinary check. `foretells`, its limits and the running bound on rounding are deleted.

**What failed.**

- Veltkamp's split of a multiple of a million. Its product passes 2^44, where the check takes a whole number for rounded. The multiple is now split by `round`.
- Knuth's two-sum, and a plain difference from the decimal, beside mean fills. The runs that take a cancelled difference for zero lost the remainder. Now no single step cancels by over 2^-37.
- A comparison to mask the filled rows. Sites refused that sum in each fold, as a near copy of a group, so the old test had silently not run there. A clamp now gives the same zeros and ones.

**Tests.** `test_slopes.py` and `WholeRelationsTest`. Cases that had to be refused must now be right, and the reference has the remainder in fractions.
