# 7966: A first reading of the manual, by a modeller and a data owner

Component: testing. Status: record.

A model that had seen neither the code nor the journal read the README and twelve pages in order: glossary, tutorial, python, review, library, outcomes, errors, data, publishing, linking, partners and joined-logit.
It ran nothing. It then mended what it could within 400 added words, and looked in the code where the truth was in doubt.

## Wrong, or at odds with another page

| Page | What it said | What holds |
|---|---|---|
| python | `impute="auto"` takes the certified fill only if the mean is withheld | It takes that fill first, where a lender has a few missing values, unless 85% of the rows lie on one side of it (`encoders.dml`) |
| python | The examples use the tutorial's data, and "some" recipes need any script | The tutorial's policy denies many. The page now says which, and what policy admits them |
| python | The strata are "each segment and fold that `where` could select" | They are the combinations, as the glossary has it |
| python, outcomes | An *event* is the second level in alphabetical order; it is the rarer level | Both, in different places. outcomes.md now says so |
| data, errors | `X[1:3000, ]` picks rows; `X[1:1000, ]` is refused | Only whole sites' ranges work |
| publishing | The whole book needs 50 times `bins` | At most that: `Needs` caps it at a quarter of the rows |
| glossary | A view is one column's segments | So is the whole book |
| partners, python | A Poisson model runs on a partner's columns, and the client fits "such models"; a `GLM` that is no logit is refused | It needs a script |

## Not understood, and mended

- **Used before any definition:** under approvals, owner, flag, level, whole book, certified fill, harmonics, certificate, a text's "code", the policy's `bins` and its first five keys, `site.json`, and in the tutorial cohort, segment, certified, blurred and `resolution`.
- **Steps that could not be carried out:** where the first export goes; calling `fitLogit`; what `links` maps to what; what `by` may name in `cutoffs`; how many rows a month needs.
- **Sentences:** "has changed too little for a `psi`"; "It keeps one that only makes bins wider"; "50 rows in all"; "No number that you type may reach the rows"; "The three are NaN"; "one for every two bin edges"; "counts are opened"; "which improves guesses", which read as a benefit;
  "may have only `skip`"; "10 more than twice the columns"; "only they need rows"; "over eight distinct values for each that differs"; "takes its folder in"; "`links` admits every site"; "a value to which other members add"; "a partner's;" in joined-logit.md's table.

## Not understood, and left

- **Words with several senses.** *Score* is a method that gives accuracy, a linear predictor, a prediction and a card's points. *Pooled* is all lenders' rows, all folds, merged levels and `run --pooled`. *Range* is a link's rows, a site's row numbers and an interval. *Version* is also the library's. *Batch* is also the benchmark's. Most are names in the API.
- **library.md:** the seven cells of `groups` (what is a piece, and "the greatest edge under it"?), the type `model of P Q with A B`, `$NAME_bases`, `$NAME_whole` and `NAME_gaps`. Nobody could write a procedure with these from the page. It needs a worked example.
- **publishing.md:** an owner cannot work out from the table when a view will advance, above all from "The new totals" and the row on other flags. Only `--dry-run` tells. "Unless the last change was too small for the added columns" is also obscure.
- **outcomes.md:** why the table has 18% and 29% for 210 defaults and the list below it 19%; "Rows in which two declared outcomes differ count as events do".
- **linking.md:** "If a few people also come or go, the change is refused unless every column changes".
- **partners.md:** "which sets of rows are the same", "the overlap that each cell needs", and the sentence on `abs(x + 1)`.
- **joined-logit.md:** "which of five ranges", and why 32 harmonics need 66 people.
- **python.md, review.md:** how an analyst learns a validator's name for `share`. `compare`'s example uses `test`, which is never set. Expressions have Python's syntax and a policy's formulas have DML's, and no page says so in one place.
- **README.md,** which was not to be edited: "under approvals" comes before any definition, as do "waves", "a draft" and "the view" in the known issues. "The slowest 1% wait" is followed by a ratio to NumPy, without saying of which time.
