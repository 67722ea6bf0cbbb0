# Two leaks by way of the files

Component: disclosure. Status: current.

**Problem.** [0257](0257-attacking-the-modellers-tools.md) attacked the modeller's tools through scripts. This second reading asked what the new kinds of file let
a site publish by mistake. Both leaks were reproduced before they were mended.

| What worked | Why it was new | Now |
|---|---|---|
| A CSV file without a header put its first borrower in the catalog, as the names `60379.6` and `46` | a file used to need a column named `key` | refused, if the line has a number or a date |
| A version that moved one borrower from `own` to `rent` passed rule 7, if its schema also had a new level or another order | the codes changed in every row, and a column with other levels was not compared at all | refused: levels are compared by name |

**Rule 7 compares twice** when a schema changes: on the columns that are the same, as before, and on all that have the same names. The second alone would let a
renamed level hide a correction in another column. Both need the earlier table's cells, so they reach back one version, or as far as a job still pins.

**Left.** A first row of nothing but text looks like any header. Renaming a level in the same version that corrects one of its rows is a change to 50 other rows,
which the documents concede.

**Read, and nothing found.** A named refusal's questions are ordinary fragments whose answers are dropped. `ifRefused` acts at the coordinator alone. The accuracy
check's perturbation is a hash of a row's values, not of its key or position, so it cannot link rows as folds did.
