# U9, U10, U11, E13: a partner's columns with gaps

Component: joins. Status: current.

Misses give every column of a partner's gaps, so these four refusals would have met every linked dataset.

**U9 and U10 had one cause.** A linear form has at most eight atoms, and each filled column is one. The ninth made the whole matrix a single atom that spans two sites. A fill after `cbind`
is such an atom from the start.

| Option | |
|---|---|
| Raise the limit | Each pair of atoms is a masked product of its own, so 40 columns would need 40 for each of the lenders' |
| A rewrite that pushes fills under `cbind` | Mends U10 alone |
| **Where no form is found, sort the columns by site, and make one atom of each site's** | Mends both, and changes no plan that ran before |

That is `ColumnsBySite`. Up to seven filled columns are still an atom each, and gathering those too would save products. It would also change prices and approvals, so it is left.

**U11.** `correlation` probed the four combinations of two columns' gaps, which no site can do across the split. The masked product judges those very sets, so the probe is skipped there.

**E13.** A sum of `a / b` over two sites is the product of `a` with `1 / b`. Only a quotient of two operands is taken apart: with more, another order could overflow where the script's does not.
