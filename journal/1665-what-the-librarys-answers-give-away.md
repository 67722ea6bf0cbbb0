# What the library's answers give away

Component: disclosure. Status: current.

**Question.** An analyst has the raw API, and knows all of one borrower's row but the income or the default. Every site admits only the library, with two segment columns and two fold seeds. Can the analyst get either?

**Yes, both.** The trial had three sites of 3,000 made-up loans and 12 columns. Every value below was compared with the data.

| Route | Jobs | Result | Now |
|---|---|---|---|
| `means` of income by `debt`, `log(debt)` and `log(1 + debt)`. Sort all the edges, and subtract running totals where the counts differ by one | 3 | 12 incomes, all exact | closed |
| The same sums from `ridge` on one-hot bins of the two logarithms | 4, and the bins' counts | 10 incomes | closed |
| `woe` of the two logarithms | 2 | 2 labels | open |
| `ridge` of the label on `debt`, with 18 penalties from 1e6 to 9e7, each validated | 37 | 29 labels, all right | open |
| `pca_eigen` of income with `late`, `late ^ 2` and `sqrt(late)`, where `late` is 0, 1 or 2, and once 3 | 3 | 145,318, exact | open |
| The same from stored columns alone: one covariance, less `means` by `late` | 2 | exact | open |
| One gap in `months`: two cohorts' models, and their squared errors on all rows | 10 | 51,719, exact | open |
| One step of `logistic_descent` on `arrears / income` with the label `home == "boat"`, less the same without one lender | 4 | 41,668, exact | open |

The covariances also need the pooled means, which were taken from the data but are a lawful answer. The routes through bins took whichever borrowers fell between two edges, and did not aim.
An analyst can work out each penalty's edges beforehand, so aiming is a matter of choosing among models.

`ridge_cg` refuses the last pair of columns under every plan tried. `pca_eigen`, `correlation`, `ridge` and `glm` answer it: they centre the columns or sum residuals, and `prepare` probes the pairs of features but not the label's.

**What held.** Cohorts with an undeclared threshold, however spelt: under `!` or `|`, as `issued + 0`, `18628 + 1`, `in`, `fillna`, backticks, a product with a fold, a gap made by a logarithm, or after a comment.
`site(...)`, other seeds, and one lender alone. Derived columns with a constant, also inside `finite`. A rare level as a flag or as a label's `event`. A typed fill, an unlisted weight, a forged origin of a model, a model of the wrong
procedure, a penalty or a class weight of several digits, and a long step. A procedure's text with a line added. `force` and `tolerance` changed no verdict. No formula was found that a site reads otherwise than the interpreter: both use `Namespace`.
Refusals named a site, a column and a rare level, but no value. Not tried: masked exchange, `psi`, `crossfit`, `winsorize`, two versions of the data, and timing.

**Options.**

| | Verdict |
|---|---|
| Sum other columns only in the bins of stored columns, flags and, for `means`, the owner's formulas | Chosen. A logarithm's bins say nothing that the column's own do not. A ratio's are a real loss |
| The same for `woe` | A scorecard bins its ratios, and validations would tell the labels anyway |
| Drop `log(1 + c)` | Edges of `c`, `sqrt(c)` and `log(c)` still fall one row apart by chance |
| Fewer penalties | Cohorts, links, class weights and further columns make as many similar models |
| Deny curves of a column with few values | The stored column alone gave the same income |
| A site's account of the sets of rows that it has summed, or noise | The only remedies for the whole kind. Not built |

**Wrong guesses.** That penalties of one digit lie far apart: beside a sum of squares of 3e10, 1e6 and 2e6 move an edge by less than the gap between two rows. And that a list of formulas without constants is safe
because no two nearly agree: their bins do, and so do their linear combinations.

The two closed routes were the cheapest to an ordinary borrower's income. Closing them gives no guarantee, and the manual says so.
