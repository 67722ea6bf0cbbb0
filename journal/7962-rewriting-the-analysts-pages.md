# 7962: Rewriting the analyst's pages

Component: testing. Status: record.

Six pages were rewritten for a reader from outside. We shortened them by leaving out special cases that the product's messages explain.

| Page | Words before | After |
|---|---|---|
| `python.md` | 6582 | 4298 |
| `language.md` | 3304 | 2252 |
| `review.md` | 681 | 625 |
| `console.md` | 435 | 261 |
| `local-cluster.md` | 619 | 463 |
| `errors.md` | 1964 | 1462 |

The budget was 8,600 words in all. `python.md` and `errors.md` miss theirs, since what remains is options and remedies.

## What was wrong

- `monitor`'s `predicted_rate` was called exact. If the sites refuse its sum, it is estimated from the calibration bands or is NaN, and `reason` says nothing (7950).
- A model was said to be scored only from one's own job. A shared job serves too.
- `python/larkspur/scripts` was said to hold the estimators' methods. The client calls the library, and never those files.
- `None` in `freshness` was said to mean an undated lender. A view that an erasure closed shows it too (7950).

## Facts that left the manual

**Python: calls.**

- A coordinator whose certificate is revoked or expired is passed over. A pickle that connects to other coordinators raises `ValueError`.
- Each summary runs the procedure of its name, but `quantiles` runs `describe` and `information_values` runs `woe`, both in one job for each 64 columns. A fit runs `prepare`, then `glm`, `ridge` or `pca`, and a further job if a site refuses its Hessian or a `Ridge` has collinear columns.
  `score` and `log_likelihood` run `validate`. A cross-validation runs `crossfit`, and a search `select`. One candidate that cannot be fitted fails the search. `leave_one_lender_out` takes three jobs a copy.
- `where_able` costs the refused job once for all the lenders with the same reason. A refusal that names no lender adds the job `able`, of two round trips. For a `psi` with wide bins it drops the lender with the fewest rows in a cohort, one at a time.
  For too little change it tries the dated lenders among the smallest third of the rows, at one or two whole calls each.

**Python: values.**

- `&` and `|` bind as loosely as `and` and `or`, and `~` as tightly as a minus sign. A remainder has the sign of its divisor, and is exact from 2^52 on, in DML too.
- Edges separate whole numbers of up to 15 digits, and other numbers by their first 12. Values beyond 1e17 are not divided. A fit refuses a column whose values are under 1e-140 or differ only beyond their 14th digit.
- For weights of evidence, an interval that lacks a class joins the next, and a level joins the bin with the nearest rate. The counts of classes numbered in an expression may differ by a few rows from those of the column's own bins.
- `psi` with `bins=n` takes equal shares of both cohorts if the actual rows would crowd one bin. A common value counts as alone in its bin if the rest has under about 5% of each cohort. Bins that only small lenders leave wide pass if their rows there are under 5% of each cohort,
  and their own bins would add under 0.01, or a tenth, to the index. An infinite index is not refused for its bins' sizes.
- `impute="auto"` is refused under the library if a few values are missing and over 85% of the others lie on one side of the certified fill.
- A standard error is NaN if the fit's last iterations meet a curvature that would move it by 8%. Collinear columns get the slopes of exact arithmetic on the stored numbers, and a cell stands for its decimal only if they have at most four decimals.
- AIC and BIC scale weights to a mean of 1. For a numeric label they are those of weighted least squares, up to a constant.
- In one's own rows, 501 is the level `00501`, `True` is `yes`, a 32-bit 0.8 is 0.8, and a duration is in days. In SQL an integer cannot be a duration, since Arrow's and pandas' durations arrive as such ticks. SQLite keeps times to the millisecond.

**The language.**

- A date stays a date when it is filled, clipped or moved by days. Text keeps its levels when it is sliced, joined, filtered, assigned or filled, unless it is mixed with other numbers.
- A test of a whole table, against a vector or by `replace` is refused for a number that a level's name holds. If the table also has numbers, it is refused for a code too: the sentinel 99 would hit the 99th level.
- `lapply`'s writes and prints take effect in the order of the items, and each call's unseeded `rand` has its own series. A value that spans lenders and a partner lies where its first operand does.
- A product over rows comes from a sum of logarithms and a count of negative rows. Its factors above 1 may multiply to at most 1e307, and those below to at least 1e-307.
- A `for` without a step drops the fractions of its bounds. `skewness` pools all cells. `lower.tail` must be named after the degrees of freedom. One scalar of `&` or `|` may have failed if the other decides.

**The console and the local cluster.** If the browser does not trust `ca.pem`, a page whose coordinator dies offers links to the others, which ask for the token again. The content security policy forbids parsing any string as HTML. More than 20 local sites start in groups, with small heaps and no warm-up.
