# The interface of a prepared column

Component: scan. Status: current.

*Built, with the changes in [6101](6101-the-prepared-column-in-the-scan.md).* The scan, the tables of moments and the policy will all be rewritten on it, by different people, so its shape comes first.

**The problem.** On a loan tape each job fills, caps and standardizes its own columns. A site shares work only between equal whole formulas (`DerivedTable`), and so shares next to nothing.

## What there is to share

Counted from the scripts of the tape's burst, seed 61017, at 420,000 rows. Its 200 jobs use 59,805 columns.

| If columns are the same when they have the same | Distinct | Each serves |
|---|---|---|
| whole formula, as today | 198 formulas | 1 job |
| steps up to the shift and scale | 15,788 | 4 uses |
| curve, clamp and fill | 1,590 | 38 |
| **curve** | **664** | **90** |

There are 20 cohorts, and 37 pairs of a cohort and a curve. The third row flatters: the burst's jobs agree on their caps, and each perturbed run moves a fill.
With its own caps in every job, that row falls back to about one use for a capped column. Only the curve stays shared, so only the curve may be in a key.

## The types

They go into `algebra.rows`, beside `ColumnView`, which is the case without a curve, a clamp or a fill, and which they replace.

    /** A function of one row's stored cells, with no value of a job's in it. Its lineage is the key of all shared work. */
    record ColumnCurve(RowExpr column)

    /** scale * ((x is missing ? fill : clamp(x, low, high)) - shift), where x is the curve. */
    record PreparedColumn(ColumnCurve curve, double low, double high, double fill, double shift, double scale, boolean exact)

    record Design(List<PreparedColumn> columns) {
        static Design of(RowExpr value);      // total: what has no such form is its own curve, with nothing after it
        RowExpr asWritten(int column);        // for the gate, and for a score that must be computed again
    }

## What was decided, and why

| Question | Answer | Reason |
|---|---|---|
| Is it a new fragment on the wire? | No. The site finds it in the recipe, column by column | Approvals and lineages stay as they are, and a coordinator cannot claim a form that the recipe lacks |
| In which order? | Curve, clamp, fill, shift, scale | A fill before the clamp or the curve is moved after them, by applying them to the number. `log(1 + replace(X, NaN, 0))` is the curve `log(1 + X)` with the fill 0, to the bit |
| `X + gaps * means`? | It is a fill, where `X` is zero in those gaps | It is how analysts write one. It equals the script's cell if the mean is finite |
| Which constants may a curve hold? | Any. A job's own make a curve that nobody shares | The site cannot tell a literal from a broadcast value, and need not |
| A perturbed logarithm? | Until the table is perturbed in place of the cells, it is another curve | That makes at most nine curves of each, for all jobs together |
| A curve that makes NaN of a number? | Its gaps are the curve's, not the stored column's | The counts of pairs (`PairCounts`) are by stored column, and serve only a curve that keeps gaps and zeros where they are |
| What does the gate see? | Each job's own cells. Shared tables and shared evidence never leave | A clamp is monotone, so ranges follow. Variety does not: a clamp can leave one value, and that is counted for the job |

Rejected: **a cache by each column's whole lineage,** which the third row of the table shows to depend on analysts agreeing; and **X'X by pairs of prepared columns,** whose
pairs are as many as the jobs'. The shared table is of curves, with the gap indicators, the labels and a one. A fill is then a coefficient, and a clamp a sparse correction.

**It must delete** `DerivedTable`, `DerivedPanel`, `DerivedColumns`, `ComputedView`, `Splitter`, `ComputedGram`, `ComputedGrams`, `ComputedProduct` and `PagedRows`. `RowFormula` stays, to compute curves.

**One thing that it must keep.** A proof takes a column sum for compensated if it was asked as a plain sum ([5002](5002-a-mean-is-good-to-a-few-places.md)). If sites come to answer
such sums from a shared table, that table's row of ones must be summed with compensation.
