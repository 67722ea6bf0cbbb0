# Attacking schemas, folds, bins and predicted loops

Component: disclosure. Status: record.

**Problem.** The modeller's tools and predicted loops added to what an analyst can ask. A reader who wrote none of them attacked them through the API and the
Python client, on the privacy suite's three sites with a file of text added. The target was to get nothing that `docs/security.md` did not concede. It was missed.

| What worked | Conceded before | Now |
|---|---|---|
| A borrower's folds at a lender found the same borrower at a partner, with masked exchange off: 582.3469 for 582.34692, in one job of 1.3 s | understated, as an estimate | stated, `linked-by-folds` |
| A filter with a softplus's shape, scaled by 1e-60, left out one row at each lender. `da25af2` refused it | no | refused |
| A centred and weighted X'X gave the incomes of two groups' two common rows, as it did at `da25af2` | as differencing, but the page said that shifts are looked through | stated, `centred-and-weighted` |
| A predicted loop returned an iterate that rests on one row at each lender, to 12 digits: in 6 of 10 jobs when forced, and in 4 of 10 by default | as a possibility | stated, and tested |
| `describe` withheld a maximum, but its mean and deviation with a histogram showed that four rows have the value 9 | as a clamp, but not of the tools | stated |
| Two sums gave the count of `(other)`, and a refusal named the site that has it | as differencing | stated |

**Folds.** [0252](0252-random-folds.md) expected an error of sqrt(rows / sums). That holds only if the sums ignore the partner's own values. An interval of them has few
rows, and most intervals have no row in the borrower's fold, so each seed rules out most of those that are left. Every aggregate has one seed, so the limit on
combinations never applies. No mend was sound and harmless:

| Mend | Why not |
|---|---|
| Other folds at each site, unless it allows masked exchange | a fold would change with the policy, and would silently differ between datasets with the same keys |
| A limit on the seeds that a site ever answers | honest analysts would use it up for each other |
| Refusing a probe that finds no rows | differencing tells the same, and merged bins need those probes |

**The softplus.** Its pieces had to be equal as floats, and all values under 1e-45 are. They must now agree to 2^-23 of their size, as the page always said.

**Left alone.** Looking through a weighted shift would refuse the Hessian of any fit with two dummies that seldom meet. Showing the gate the iterate that cancels
most would stop this loop, and not one with a decoy.

**What failed.** Guessing a rare level gives the same error as guessing none, and no rare value was in the catalog or in a coordinator's files. Eleven seeds in one
aggregate, also through a kept value, were refused. `ifRefused` gave no part of a refused table, and a refused value or cohort stayed refused when used again.
Points, ramps, signs and signed zeros did not pass as pieces that meet. Loops whose refused iterate has the widest scores, or whose label is nearly constant, were refused under prediction too.
All the edges that `histogram`, `woe`, `quantiles` and `validate` gave for one column, under many arguments, had at least 50 rows between them at each lender.

**Not examined.** Masked exchange, approved scripts, workers, Parquet, timing, forged fragments, the AUC's sums of ranks, `psi`, `cross_validate` and saved models.

**Afterwards.** The predicted loop was mended. No choice of iterates can be sound, since the columns may cancel at one site only, which the pooled moments do not show.
But the terms can vanish at an isolated iterate only if the link has a zero, and a logit's has none. So a link with a zero is now shown to the gate at every iterate, in one
more pass. A Poisson descent of 300 iterations keeps its saving in round trips, but pays 300 more evaluations. Stepped, it takes 600, with its perturbed run.
