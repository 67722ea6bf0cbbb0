# 7950: Does honest work still pass?

Component: testing. Status: record.

The review of a model (cut-offs, monitoring, `score`) was written before rolling books, and the two had never met. We made the calls of the manual on one cluster under the library.

The book was `rolling_book` at 250,000 rows, and four of its lenders: 80,000, 60,000, 30,000 and 12,500 loans, with 2,052, 1,811, 751 and 382 defaults. A linked bureau knew 85% of the borrowers.
The policy declared `bad` an outcome, and segments by `term` and by quarter of `issued`. The machine was overloaded eightfold, so no time here means anything, and some calls were dropped.

## The calls

| When | Call | Result |
|---|---|---|
| December | `freshness`; `check` of three fits | right; no site objects |
| | fit with `spline(age, 4)` and `amount * rate`; with weights of evidence; with the bureau's columns | scikit-learn's, to 8e-14, 2e-14 and 4e-12 |
| | `share` of all three, and a second analyst's `validate` of the first two | AUC within 1e-4 of the pooled one, with bounds of ±0.002 |
| | fit `where='issued < "2024-01-01"'` | **refused**: the smallest lender has about 25 defaults a quarter, in quarters that the cohort does not take. `check` had no objection to that cohort |
| While January was published | `validate` of the bureau's model | **refused**, `KEY_MISMATCH`, while the link was made. As documented |
| | `cutoffs` with `exposure`: by `term` for the first two models, and on the whole book for the second | **all three refused** |
| | `cutoffs` by `term` of the bureau's model | approval rates within 3e-4, expected losses within 0.14% |
| | `compare` | we stopped it after about a minute; no result |
| January, February | `publish --as-of` at all four, after `--dry-run` at two | the reports agree. The whole book serves monthly at two lenders, after two months at the third, and not at the fourth. **The view by `issued` serves at none** |
| | the scorecard's `validate` and `cutoffs`, whole and by `term`; `cutoffs` also under `where_able()` and without the smallest lender | **all five refused** |
| | the same two at one lender alone | **refused** by `least_lenders`, as documented |
| February | refit of the scorecard | right to 9e-15, on the rows that `as_of_` names |
| | `validate` of the bureau's model | **refused** by the third lender: a masked product's filter takes too few rows. Cause not found |
| | `monitor` of the scorecard by `issued`, under `where_able()` | December's rows only. Rows right. **Every rate and AUC NaN, and nobody left out** |
| | `to_sql` and `scorecard()` of the spline, in SQLite | the client's own, to 3e-16 and 2e-13 points |
| | `larkspur score` at the smallest lender | **December's 12,513 rows,** though it had published 12,626 |
| March | `--append` at the second lender | the whole book and `term` serve at once; `issued` still waits |
| April | `--erase` at the largest, with two months' loans, after `--dry-run` | the whole book serves; **`term` and `issued` close** |
| | `freshness`; refit of the scorecard | four dates, right to 4e-15. A closed view shows `None`, as an undated one does |
| | the scorecard's `validate` | **refused** |

Not made: `monitor` of the spline and of the bureau's model, and `cutoffs` with `exposure` on a book that has not rolled. No figure that we compared was wrong.

## What follows

- **K70.** A view serves once 50 defaults have changed. Our reading is that each band of a score then needs 50 of those, which leaves one band. A logit on two numbers was still validated on
  a second cluster, so our first guess, that every validation is refused, was wrong. The hint advised `where_able()`, which did not help, and no longer does.
- **K71.** A past quarter changes by 1 to 6 defaults in two months, and the view waits for 50 in each. So monitoring by month works only on a book that grows by appends. The cure is a version for each segment, which is no small change.
- **K72.** `score` reads the last version that is served. That is what was asked of it, so it is no known issue. The manual now says so, and a test holds it to that.
- **`monitor` under `where_able()`** tried to get every figure, and otherwise kept all lenders. One index that no choice of lenders allows so cost all the rates. It now tries for the rates and the AUC alone before it gives up. That costs a further run in that case only.
- **The fit's refusal** spoke of the cohort, in which that lender has some 290 defaults. Its hint now names the segments.
- **`mortgage` and `rent`,** with 48% and 39% of the loans, became one bin. The smallest lender has 28 and 6 loans of two rare levels. Pooling those before publishing, as the manual advises, was not tried.

## The tutorial's ending, which did not pass at first

8a49e88eb gave the tutorial's million rows drawn dates, and added a second analyst's validation, a cut-off and three months of monitoring. Its figures were written before any run.
The whole test never ended, so we ran that section alone on the test's cluster. `share` and `validate` passed, and the cut-off at 0.4 was within its stated errors of pandas'.

`monitor` gave the right rows, default rates of 0.28 and every index. But **`predicted_rate` was NaN with an empty `reason`,** and the AUC was 0.807, within 0.71 to 0.90, where the whole book has 0.838.
The smallest lender has some 1,700 loans a month. Our guess is that the sites refuse a sum of the score, since a bin of `Home` has about ten of those. The section was taken out again. Nobody has run it after an append.

It came back afterwards, showing only the rows, the index and the default rate, and saying what the smallest lender costs. A missing predicted rate now has a reason. After the test's append January's rate is given, which was not explained.
