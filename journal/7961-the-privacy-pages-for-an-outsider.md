# 7961: The privacy pages, for an outsider

Component: testing. Status: record.

| Page | Words before | After | Aim |
|---|---|---|---|
| security | 9,476 | 5966 | 5,000 |
| outcomes | 918 | 675 | 600 |
| library | 2,024 | 1697 | 1,400 |
| limitations | 1,414 | 1072 | 900 |
| promises | 1,184 | 966 | 700 |

Every aim was missed. Most of what remains is caveats and reference tables, and `wc` counts a table's bars as words. The old pages are at `46e00e1b4`.

Four statements were wrong. A join can leave out a lender if the dataset is linked. Erasure has tests. A named borrower column is hidden, like `key`. Six rows of the reading list, not five, feed the gate.

## What left the manual

Some of this is also in code comments or other entries.

**The gate**

- If only m < 50 terms lie outside the 49 largest, rule 4 asks (m/50)^4 of its share. Its second half stops a steep sigmoid or tiny added terms from standing in for a filter.
- A comparison whose branches meet is exempt because, if f(c) = g(c), it equals f(max(z, c)) + g(min(z, c)) - f(c) for every z but NaN, which has no comparison. The site requires the same double.
- `ReleaseGate`, `MomentAudit`, `SampleAudit`, `PathCertificate`, `CurvatureAudit`, `OutcomeRules` and `PartRules` judge the seven kinds of aggregate. Where a bound proves nothing, each counts exactly or makes a pass.
- When last measured, the gate and the log cost the benchmark about 8% of its p99.

**What a site sends**

- A descent's eigenvalue, trace and weight are rounded up to a power of 2^(1/16). The slopes' schedule is a power-of-two share of the trace, at least 2^-26, the same for four points, and never rising.
- `OUTSIDE_TERMS` takes a score beyond 16, or 512, even in a row of weight zero. A residual may be summed from curves to within 2^-36.
- A magnitude is sent for a cell that cancelled to under 2^-16 of its likely size, or whose size overflows. Of a table's zeros, a column's own sum counts as cancelled, as does a cell of a column whose sum is released and whose cells are over 16 times its mean.
- `ROUNDING_DECIDES` also follows if the scan's sum is too far from the expression as written. A table that was sent before may be confirmed by its digest. An AUC takes 33 to 129 smooth sums a class.
- The first heartbeat repeats the last leader's ledger position and clock. Each coordinator is told which sites the site knows to hold its datasets. The handshake has a header of 6,000 tildes, to test full packets.
- Each round trip names its job's script, so a restarted site still holds the job to its approval.

**Under approvals**

- A count or a code is refused in another column's bin if its few odd rows are also under a tenth of the bin, or if an amount multiplies them.
- A count is not judged by folds and batches at once, since a secret draw from enough new rows tells nothing of one.
- The sets that a sum tells apart include what a column's tests leave over, and a cell's rows that lack only a flag. The site sees through centring, fills and sums of columns, and takes an amount that is often 0, less a prediction, for that amount.
- Rare levels that are too few together join the nearest common level in the schema's order, or the first if a few missing values are among them. A cohort's groups of levels are unions of every wider cohort's.
- With a fill below the top bin, that bin needs two values, and no clip above the fill may lie on a common value. Clips at 0 are not held to the tree.
- A test that is no union of certified bins has two bins of its own. An unlisted curve or ratio is also compared with its own columns.
- `means` and one-hot fits bin no number that the analyst derives. The library's descent needs labels of 0 or 1 and a short step size, since a long one makes a filter of a sigmoid.
- The blur follows from the rows' exact totals and from `$data_secret`, which is made of the sites' digests of their keys.

**The reasons for an outcome's rules.** One new loan in a bin would show its outcome. A bin of over 90% events tells on each borrower. Each count is an equation, so few events can be solved for.
The whole less the other strata would give a thin one in full detail. New loans without defaults would not hide an erased one. Two outcomes' counts could be subtracted.

`promises.md` now names a scenario or the main tests of each promise, and no longer every Java test beside them.
