# 0420. Errors that do not average out

Component: accuracy. Status: current.

**Problem.** [0400](0400-errors-that-the-prior-forgot.md) and [0401](0401-a-loan-book-against-the-rewrites.md) each found something, so another search was due, in the places that they left out.
It ran on three lenders with 10,400 rows, against NumPy. The folds were drawn again from the sites' secrets, so that NumPy had the same ones.

| Searched | Runs | Right | Refused | Wrong |
|---|---|---|---|---|
| Loops with 27 links, with weights, offsets, cohorts, folds and fits in sequence | 240 | 187, of which 79 predicted | 53 | 0 |
| Grouped tables (595), carried values (430, of which 266 under `rows=recompute`) and wide cleaned tables (125). Each script ran at about the same time as four near copies, to confuse the caches | 1,150 | 1,019 | 131 | 0 |
| 63 such scripts, before and after each of six new versions, three of which restored the old data | 441 | 372 | 69 | 0 |
| Ten expressions on a partner's columns or on interleaved keys, before and after two new versions | 30 | 21 | 9 | 0 |
| Predicted loops of 1,000 to 3,000 steps, with an inexact constant in their rows | 40 | 11 | 3, and 25 cancelled after 20 s | **1** |

Three of the 21 take a range of rows where the sites' keys interleave. They follow the sites' order, as `operations.md` says, and not the keys', as the README did.

## A steady error, taken for a random one

The script divided a column by a variance that it had taken as the mean square less the squared mean. Its result was 1.3e-9 from NumPy and 1.1e-9 from extended precision,
and claimed 6.5e-10. Two of the right ones were 8 and 12 times as far off as they claimed. `Linearization` measures what a perturbed run's constants do to the gradient, and added that to each
reply with a random sign. Over T short steps such errors grow as the root of T, and the true one grows as T.

| Option | Verdict |
|---|---|
| Ask the sites if the measured difference is above some size | Not built. It needs a threshold that standardized columns must never reach. |
| Add all of it steadily, and none at random | Not built. Rounding within rows is measured in the same way, and would cancel in a difference of two losses. |
| **Add half of it steadily, beside the random part** | Chosen. The random part is at least the whole, so the two never cancel. |

All twelve of those scripts are now refused, as they are when stepped. Of 200 new ones with up to 800 steps, 186 were refused, and 14 were right and within a tenth of their claim. Of the first 240 loops, 200 ran again, and
68 were predicted where 66 had been. At 210,000 rows, the descent mix's 80 jobs take 12.6 round trips on average, as before, and no loop of 60 jobs from the cleaned mix was stepped.

**What remains.** A predicted job has one perturbed run and a margin of 30. A stepped job whose run drifts gets two more, and a margin of 300. So for a constant that is computed once, a predicted
job is more open to an unlucky draw. On the regression test's script with 600 steps, its estimate was usually 2 to 25 times below the stepped one, and at worst 1,100 times. Two of the five data sets that were tried for
that test are still accepted, and were left out of it. Their true error should be near 3e-11. No wrong result was seen from this, but one near the tolerance is possible.

## Dates and levels

Both things that 0401 left gave wrong counts. A column of numbers such as 20191231, compared with `"2020-01-01"`, counted 2,000 rows where 1,031 were meant. An `ifelse` between text columns with
unlike levels gave 1,116 for 1,119. Now only a date column can be compared with a date, and unlike levels may not meet in a comparison of any width, an `ifelse`, a `min` or a `max`.
`X[, "opened"] + 30 > "2020-01-01"` is refused too, and the error gives the number to write. Following dates through arithmetic would have needed a rule for each operator.
