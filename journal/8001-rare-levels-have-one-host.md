# Rare levels join a common level at one end

Component: disclosure. Status: superseded in part by [8804](8804-rare-levels-keep-their-host.md).

**The problem.** `mortgage` and `rent`, with 48% and 39% of the loans, became one bin. The levels were `mortgage, other, own, rent, (other)`.
Rare levels that are too few together joined the common level nearest to the first of them. The smallest lender so joined `other` and `(other)` with `mortgage`. A larger one, where only `(other)` is rare, joined that with `rent`. The common bins chain the two.

| Option, by reasoning only | Verdict |
|---|---|
| Each rare level joins its own nearest | a stratum in which the two are enough together still chains their hosts |
| The smallest common level | best for a model, but two levels of equal size would swap between strata, and merge |
| The first common level | a rare worst grade would join the best |
| Always the common level before it, with no pool | never chains, but a column of states loses its bin for the small ones, and the large ones absorb them by the alphabet |
| Always the last common level | built first. It never chains, but a rare best grade joins the worst, and so do a few gaps |
| **The last, or the first if gaps or the first level are among them** | chosen. Only a pool that begins in the middle changes, and at most the two outer common levels can chain (C48) |

**The price.** A rare grade in the middle joins the last. A model with a bin of the old kind loses its exact sums.
And sums from before and after the upgrade can differ by one lender's few rare rows, which the changelog says (X20, [8900](8900-a-check-of-segments-and-bands.md)). No rule that parts the two levels can keep the old pools.

## `check` and a cohort's classes

`check` passed `issued < "2024-01-01"`, which `fit` refused, since it asked about the label and the cohort only apart. It now runs the fit's own check of the label in the cohort, and names the lenders.

The fit stays refused. Two lenders have under 50 defaults in some quarters. The cohorts up to two neighbouring cuts differ by one quarter, and their gradients by the sums over its few defaults.
Allowing only cuts that a fixed tree leaves 50 defaults apart would be safe, as it is for bins. We did not build it.
