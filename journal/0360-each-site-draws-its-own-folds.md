# Each site draws its own folds

Component: language. Status: current.

**Problem.** Folds came from a secret that all sites share ([0252](0252-random-folds.md)), so a borrower had the same folds at a lender and at a partner.
[0257](0257-attacking-the-modellers-tools.md) used that to find a lender's borrower at a partner that allowed no masked exchange, in one job. No other feature
lets a script match rows across sites that have not opted in.

| Option | Verdict |
|---|---|
| A shared secret only between sites that opt in | A site's folds would change with its policy. A lender that opts in with one partner and not with another needs two kinds. Sites that opted in would be linked without a `masked` line in either log |
| Each site's own secret, and the operator still runs wherever the aggregate does | The shortest change, and wrong: one vector `f` would take some borrowers of `X` and others of `Z`, in silence |
| Each site's own secret, and the folds are a column of one dataset | chosen |

**Decision.** The hashes are made under `site_secret`, which already outlasts the state folder. The operator takes an input that names a dataset, as the
filter for a site's range does. The planner therefore knows where the folds lie, and needs no rule for them: with the other side's columns they are
`CROSS_SITE_ROWS`, or a filter in a masked product. Datasets that lie together name the same one, so their cohorts can still be paired.

`fold(k, seed)` without a dataset is refused once both sides have been read, and so is a value that mixes them. Taking the first dataset read would have made
the folds depend on the order of two lines, and a model could then be tested on its training rows.

The table of hashes is named under the site's secret too, so one that was made under the shared secret is never used again.

**The price.** Statistics of both sides on one fold now need masked exchange. A linear model across sites pays for a filtered product in each fold, with
that product's limits: one partner, of at most 62 columns. A logit on a partner's columns uses the partner's folds, and pays one product with the label in each.
The shared secret stays, for the digests of keys alone.

**What I had not foreseen.** The Python client probes a column with a maximum, which no masked product can take. Under the other side's fold every fit across sites
then failed, for the same reason as under any filter on the other side's columns. Probing with sums would cost a product for each bin that is tried, and release
counts that differ by a few rows. So the client now checks a label, and learns a column's levels, fill and clipping, without the other side's conditions. Those
transforms thus see the test fold's values of that column, but never its labels.

**The test** runs the old attack twice. At the borrower's own lender it still finds the one right interval of 100, which shows that it works. At the partner it finds none.
