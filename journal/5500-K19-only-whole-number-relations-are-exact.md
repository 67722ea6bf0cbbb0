# K19: only a relation of whole numbers is exact

Component: library. Status: superseded by [7200](7200-K19-fit-the-remainder.md).

**The problem.** A penalized fit set a combination of columns to zero if it was under 1e-9 to 1e-11 in every standardized row. But a ridge's slopes along a dependence are
the combination's product with the residuals over the penalty, and a penalty of 1 on dollars is 2.5e-7 in standardized units. So a remainder of 1e-11 matters.
On 4,000 rows, with `gross + y / 10^k` beside `net` and `interest`, against a solution in fractions:

| k | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|
| Relative error of the slopes that were returned | 1.6e-8 | 1.7e-2 | 1.7e-3 | 1.7e-4 | 1.6e-5 |

No perturbed run could see it, since each set the same combination to zero. The first column is another bug, [the intercept hiding the slopes](5501-V7-slopes-apart-from-the-intercept.md).

**Options.**

| | Outcome |
|---|---|
| Tighter limits | Standardizing and the fitted combination round at 1e-16 times the columns' offset and inflation, which is why the limits were so wide. Any limit leaves a band |
| Nothing is exact: fit all as stored | Not tried. By the formula above, a total in cents beside its parts has slopes that are rounding in their eighth digit, so it would be refused |
| Round the raw multiples, relative to the dependent column | An earlier trial. It refused `2 * net` beside `net` |
| **Scale the multiples to whole numbers, and test the raw rows** | Chosen |

**The rule.** X'X only suggests a relation. Its raw multiples are divided by the least that matters, and multiplied by the first of 1 to 1,000, or 10,000, that makes them all whole.
The constant is found likewise. The sites then answer one question: whether, in any row, the terms miss that constant by over 2^-50 of their magnitudes. The sum is written term by term, so it has the same bits in every
engine and no perturbed run moves it. A bad suggestion can only fail that test, and the columns are then fitted as they are stored, under the ordinary check. So the search's constants decide refusals, and never answers.
Wholeness is tested by `sin(pi x)`, because `round` has a tie at every half, which the accuracy check would follow.

**Measured,** at sites that admit only the library. All five offsets are refused or right at 1e-9, and are within their claim at a tolerance of 1e-4. Nine exact relations fit within 1e-9, as a ridge and as a logit:
twice, a twelfth, a million times, a rate of 1.0873, `1.8 x + 32.5`, all levels of a column, totals of 2 and of 12 items, and a flag in a total of 1e8.

**What failed.** The last was refused before this change too, with a drift of 1.8e-9: the flag's share of the standardized relation is 1e-8, and has eight digits in X'X. I put the whole multiples into the basis, and the drift
only fell to 4.6e-10. The rest was the intercept, into which the relation's large multiples cancel. The relation now goes to raw units directly, with its exact constant.

Then a total that is missing together with its parts could no longer be cross-validated, with a drift of 1.2e-7. That job computes its own fills, so the perturbed runs moved each mean by itself, and the filled rows
broke the relation. Exact means keep it. So a row whose terms are all within 2^-36 of their means may miss by as much. Duplicated text columns, as levels or as weights of evidence, needed nothing.

**Cost.** A column that is an irrational or long multiple of another is fitted as stored. So is a relation that needs a long multiple of a flag for gaps, as a median's fill may. With a weak penalty they are then refused.

**Tests.** `test_slopes.py`.
