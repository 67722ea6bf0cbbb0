# The planner knows the widest table

Component: planner. Status: current.

**Problem (U8).** At 1,600 columns `explain` promised 4 round trips, conjugate gradient took 104, and PCA was accepted and then failed. Only the sites knew the limit on an X'X.
Two more cases had the same cause: a table of 1,200 columns of 2,000 was rounded up to the whole dataset, and a descent was promised a proof that needs that table.

**Change.** `TableLimit` is one rule for the sites and the planner, and no longer depends on a machine's vector width. The design said to refuse a wider PCA at submission. It now runs instead, as plain products in tiles.

| Tiles of a centred X'X of 1,600 columns | Result at a real site |
|---|---|
| 800 by 800 | Refused |
| 400 by 400 | Refused |
| All rows above the diagonal, by 229 columns | 5 round trips where 4 are promised, and eigenvalues within 1.3e-15 |

The wrong guess was that a pass's memory follows the cells of the result. It follows the dataset's whole width times the narrow side, and doubles for each side that is shifted.

**What stays.** `explain` said 0.8 s for that PCA, which took 48 s on three cores, 31 of them at the coordinator. The cost of an eigendecomposition is not in the estimate.
By reading, and not tried: a join with over 1,559 of one site's columns is still accepted and then refused. So is a product of under 1.3 million cells that does not fit because its dataset is much wider.
