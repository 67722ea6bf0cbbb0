# What exact answers leave open

Component: disclosure. Status: current.

[1760](1760-noise-keyed-on-the-rows.md) and [1761](1761-the-same-rows-and-the-rare-ones.md) close each route that had been shown to work. This asks what is next to them.

**Two cohorts, within a bin.** With a segment of 2.5% of 6,000 rows, `means` of income by debt for all, less the same without that segment, gave one borrower's exact income in two jobs. It is kept as a failing test.

| Remedy | Why it was not built |
|---|---|
| A bin must have 50 rows, or none, outside the cohort too | A five-fold cross-validation would get bins four times as wide, and a small segment would leave every cohort one bin |
| Blur `means` and `woe` | A one-hot fit gives the same sums, and must match statsmodels |
| A site's account of the sets that it has summed | An answer would depend on what ran before |

**A link is a curve.** The site denies `sqrt(late)`, but a gamma fit with a log link solves for the sum of `income * exp(-b * late)`, and a probit for another weighting. Each is one more equation in the incomes at each value of `late`,
from stored columns alone. This was reasoned, and not run. Only denying the stored column would stop it, and real count columns have such values. So `publish` names them to the owner.

**A least number of rows behind `without`** would not help. What is subtracted is a whole lender, which is large. The one row lies within it.

**Wrong guess:** that each route had a kind which one guard would close. Only the validation's did, because only its figures may be inexact.
