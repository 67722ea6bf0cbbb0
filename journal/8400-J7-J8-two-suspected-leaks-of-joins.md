# Two suspected leaks of joins are real (J7, J8)

Component: joins. Status: record.

Both were named in [7501](7501-weights-and-a-hessian-by-one-multiplication.md) and [7101](7101-a-link-follows-a-book-that-rolls.md), and neither had a test. Neither is mended.

| Tried | Result |
|---|---|
| A Hessian with weights that are 0, or 1e-9, in all but five rows | Refused before the stream. The guess was wrong |
| A Hessian at coefficients of zero, where a lender's flag and a partner's amount share one row | **J7.** Four times that cell is the amount |
| Under the library: a partner's new scores move one segment widely, and in the other only one person crosses 0. `means` of a fixed column by `bins=[0]` in that segment, before and after | **J8.** Count times mean differs by that person's value |

**J7** needs a coordinator that asks for the pass, or an admitted script that calls `joinedLogit`. `fitLogit` asks only if the plain X'X may leave. That test is unweighted, and skips columns marked `dense`.
The existing rule would be to certify the stream as a masked product of all columns. But a site sees only standardized columns, in which every row adds to every cell, and weights of evidence must stay exempt. So the stream would have to name the stored columns too.

**J8** needs only an analyst, and a refresh that hardly moves some segment.

| Option | |
|---|---|
| Count crossings in each stratum | The right rule. But the store counts them at publication and keeps two numbers a column, while segments and folds are the policy's and may change later. A lender's segments would need a secret count |
| No edges on a refreshed column wherever the partner declares segments | It ends weights of evidence on a bureau's score there, and leaves the lenders' segments open |
