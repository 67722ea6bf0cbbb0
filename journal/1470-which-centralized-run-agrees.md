# Which centralized run agrees (R7)

Component: accuracy. Status: current.

**The problem.** Eleven scripts were kept as known wrong answers because they were not refused. But promise 1 asks for the answer of *a* centralized computation, and nobody had
looked for one. Each cure had been tried, and refused ordinary fits or slowed them ([1280](1280-an-index-that-a-loop-rounds.md), [1281](1281-a-late-turn-that-broadcasts-rounding.md),
[1285](1285-a-count-kept-in-the-other-arms.md), [1286](1286-ties-in-loops-that-stay-open.md)).

**The rule.** A case is closed if the job is refused, or if NumPy in some order of the rows, SystemDS or exact arithmetic agrees to 1e-9. Otherwise it gets its cure.

**The old scripts prove little.** They put the tie eleven or more last places away, where no engine lands, so any run agrees. So each was varied: the tie at 11 distances from 0 to 110
half-places, four ways to make a value that is zero but for rounding, and three loan books. Two of the four ways come out the same in nearly every order of the rows. Each result from a real cluster was
compared with NumPy on the rows as stored, then in 199 other orders, and then in extended precision.

| Kind | Jobs | Failed by name | NumPy, as stored | In another order | Only extended precision | None |
|---|---|---|---|---|---|---|
| A tie on which a loop converges, with `==`, `>=` or `while` | 396 | 325 | 71 | 0 | 0 | 0 |
| The place of an extreme | 132 | 23 | 100 | 5 | 4 | 0 |
| One of many tied turns | 132 | 95 | 36 | 1 | 0 | 0 |
| One set of other arms | 132 | 0 | 132 | 0 | 0 | 0 |
| A clamp in a late turn, in two spellings | 264 | 169 | 95 | 0 | 0 | 0 |
| A pole in a late turn | 132 | 112 | 19 | 0 | 1 | 0 |
| Chaos with a likelier result | 36 | 17 | 19 | 0 | 0 | 0 |

The five in the last column but one start from a constant column, whose sum NumPy rounds alike in every order. In exact arithmetic their value is zero, as it is in extended precision and here.
SystemDS was not run.

**Why so few.** The script's own run adds carefully, so it is at or beside the exact value, and the perturbed runs lie on both sides of it. A result is returned only if all agree. A region that holds
every order of NumPy and the exact value, and none of those runs, is hard to make. It is not shown to be impossible. The place of an extreme is the weakest: 9 of its 109 results differ from NumPy's on the stored rows.

**Decision.** These stay as they are, under limitations, and `test_ties.py` holds each kind to NumPy. So do a long sum of equal terms, a small cell of a large output and a printed sign.
Printed text is no result, and a printed value that chaos decides need match no run.

## The case that did not close: a large whole table

For the old script any order of NumPy gives the same whole cell. But take a column of 0.2 in every row. The careful sum is whole, the exact one is not, and a plain sum need not be either, in any order.

| Option | Cost |
|---|---|
| Check every cell at the sites ([1284](1284-a-whole-cell-of-a-large-table.md)) | 45 s for 301 columns and 16,072 rows |
| Refuse whenever a whole cell of a large table matters | refuses a threshold that ties with a count of stored flags |
| **Have the sites confirm that the columns which meet in those cells have few bits** | a step for each column and row: 602 for that table, in place of 90,601 |

The sites are still asked only if the whole cells would matter. To learn that, a job with such a table is replayed once more at the coordinator. The benchmark's columns are fractions, and its tables have no whole cell.
A column of fractions that meets another only in its whole rows is taken for rounded, which errs towards refusal. An approval that does not list the columns' sums leaves the table unchecked, as before.
Tests: `LateTiesTest.aLargeWholeTableThatIsMagnifiedIsRefused`, `aLargeTableOfTenthsIsNotTakenForExact` and `aTieWithACountInALargeTableIsConfirmedByItsColumns`.
