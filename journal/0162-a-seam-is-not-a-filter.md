# A seam is not a filter, and a label may have signs

Component: disclosure. Status: superseded in part by [0281](0281-a-proof-in-place-of-probes.md).

*Superseded in part by [0281](0281-a-proof-in-place-of-probes.md): continuity is now proved, and not probed.*

**Problem.** Seven of 82 scripts written blind (`0164`) were refused although no rule of `0004` demands it. Six had a
comparison with a few rows on one side: three stable sigmoids, a clip by `ifelse`, Huber's weights and a probit. As a fit
leaves zero, some lender always has between 1 and 49 positive scores for a while. So a stable sigmoid failed on ordinary data,
where the plain one gave the same numbers and passed.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| The planner knows a list of spellings of the sigmoid | There are too many. Matching them by their values could return a wrong answer |
| The planner writes `g(max(z, c)) + h(min(z, c)) - g(c)` | It is general, but a sigmoid of -30 loses most of its digits. As a product it keeps them, and then a factor has two values when one row is beyond `c` |
| **The site sees that the pieces meet** | Chosen. The arithmetic stays as written |

**The reading.** Rule 5 is about a vector that selects or weights rows. A comparison of a value with a constant does neither
if all that comes of it is a continuous function of that one value. `min` and `max` could spell the same function, and the
rules allow those. `Seams` runs the recipe on the threshold and the doubles beside it, and reads no row. A site runs it only once
some filter has turned out narrow, so other jobs pay nothing. These stay filters:

- pieces that are more than 2^-26 of their value apart. Published formulas for the normal distribution meet to about 1e-9;
- a piece, or the comparison, that is summed, kept, or used with another value of the row before the pieces are joined;
- a hinge such as `s * (s > 0)`, whose zeros drop rows, unless it is added to something, as in a stable log-loss;
- any other test on the way, such as `==` or `floor`, and any comparison inside a cohort's filter.

The joined function is judged like any other vector, by rules 3 to 5 and by its values where it multiplies.

The accuracy check's twins nudge a score where it is compared, and not elsewhere. That made two values of one, and the gate
refused the twin. No tie matters at a seam, so `LeanSums` left seams alone.
(Since `9a5d31d` it leans a sum throughout an operand instead, and only sites use `Seams`. `0182` narrows what counts as meeting.)

**What it opens.** Clip the richest row by `ifelse`, and subtract from the plain sum. `min` did that already. It is kept in
`beyond/`. `SeamsTest` has the attacks that must fail.

**The seventh script** started from `z = matrix(0, n, 1)`, so its first residual was `0.5 - y`. The gate looks through shifts
(`0018`), and so wanted 50 defaults in every category at every lender. With `z = X %*% w` the same numbers passed. SystemDS's
`l2svm` failed the same way, on `2 * y - 1`, where a label stored as -1 and 1 passes. Now the gate does not look through
one shift: a half, on a single stored 0/1 column, as the narrow side of a product. Every other shift is looked through
as before, and so are all shifts in a table of moments. The price is that this product and the column sums give the sums over a
category's few defaults. Any logistic fit's first gradient gave those already.

**Still refused, though no rule demands it.**

- A factor that is flat in all rows but exactly one has two values, and counts as a filter (`0102`). Huber's weights with one
  outlier are such a factor, and so is `exp(min(z, 0))` with one negative score. The hostile scripts have the same shape.
- An `ifelse` on the score with the label inside its branches.
- `y - mean(y)` against a category with few defaults. It is a covariance.
