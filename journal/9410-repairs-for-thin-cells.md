# A fit repairs its encoding before the sites would refuse it

Component: library. Status: current.

**Problem.** The sites refuse any sum whose factors form a cell of 1 to 49 rows. A model of that rule refused half of plain logits at 100,000 rows, so it could not be used alone.

**Design.** `prepare` learns its encoding as before. It then asks `groups(F, "fits", 0, y)` which of the encoding's parts may be fitted together, beside the question whether each column varies, so a fit that needs no repair takes no further round trip.
The site goes through the parts in order, and of two that clash refuses the later. `repairs.dml` lists them by what they are worth: numbers, then levels and gaps, then edges and clips. It changes what was refused, and asks again until nothing is.
The client warns once, and keeps the changes in `repairs_`. It no longer reruns a least-squares fit that a site has refused, nor any fit that was refused for a thin cell.

| Choice | Others | Why |
|---|---|---|
| Repair in the script | In the client, after each refusal | That would take a job for each change, and a cross-validation or a search prepares and fits in one job |
| A thin level joins the first bin | The commonest level, the nearest rate, or a pool of the thin ones | If a level can have other company in another job, the two differ by its cell. The commonest level moves with the choice of lenders |
| A thin knot or one-hot edge moves to the nearest rounder edge | Remove it, which was built first | An edge at an equal share of the rows is seldom round, and the site wants 50 defaults between it and the next rounder numbers. A spline of three pieces lost both knots, 29 and 48, although only the rows above 50 were short of defaults. It now keeps three pieces |
| An edge of weights of evidence is removed | Move it | Those edges were already certified for the label, and the merged bin's counts are known |
| A thin clip is removed | Move it | A rounder edge would clip far more than was asked for |
| Thin gaps take the smallest lender's certified fill, if it is typical | Leave the column out | Gaps of 3% beside 3% of defaults are thin below 55,000 rows |
| A column that was named is left out with a warning | Raise, as for one that varies in a few rows | Whether it is thin depends on the other columns, so the analyst could only search |

`means` by a column's bins has the same need for an amount that is often 0. After a refusal it tries once more, with bins that have enough such amounts. `correlation.dml` lost its own search for rare pairs.

**What an independent model-run test found in the first version.** Moved knots and edges were not reported. And that second try of `means` pooled a thin level with its neighbour, where a fit pools it with the first bin: the two gave one loan's fee.
It also put thin gaps in the top bin, which gave one debt. It now gives up only edges. For the same reason, gaps take the certified fill only if no bin above it is mostly one value.

**Still open.** `min_frequency` pools rare levels with each other, so a fit with it and one without can still give a thin level other company. That was reasoned about, and not tried.
`leave_one_lender_out` repairs each fit by itself, so without the smallest lender a model can have further columns.

**Tests.** `test_repairs.py`.
