# A product with a kept table, judged without a pass

Component: scan. Status: current.

**Problem.** With a rare pair of categories X'X may not leave, so CG multiplies with it at the sites. The gate must judge
`t(X) %*% (X %*% p)` by its real terms: with p a unit vector the answer is the rare cell itself. But a pass for the gate
would undo the gain.

**Decision.** The first product with a table takes one lap to choose witnesses: the 256 rows furthest from the centre,
and 16,384 sampled so that any prefix has about as many non-zero cells of a sparse column as of a dense one. Each product
then tallies its real terms on the witnesses, a panel at a time, until every cell is sure to pass. The other rows' terms are
bounded by the distance of the 257th outlier, and by `t(p) %*% X'X %*% p`. Witnesses can only clear. If they do not, or if the
product cancels more than five digits, it is computed and judged in a pass like any other.

Witnesses are chosen on demand, not while the table is summed, because most tables are never multiplied with at a site.

**Measured.** 39 further CG iterations on the data of `0024`, one thread.

| Rows | Tails | Choosing witnesses | An iteration | Passes |
|---|---|---|---|---|
| 20,000 | mild | 21 ms | 2.1 ms | 0 |
| 20,000 | heavy | 15 ms | 2.7 ms | 0 |
| 200,000 | mild | 150 ms | 1.7 ms | 0 |
| 200,000 | heavy | 158 ms | 4.2 ms | 0 |

At 2,000 rows a category had too few rows by itself, and the product was refused, as the plain one is.

**Not tried.** Data larger than memory, where witnesses are random reads, and badly conditioned columns, where the bounds
are looser. Both cost time only.
