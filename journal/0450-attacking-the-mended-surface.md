# Attacking the mended surface

Component: disclosure. Status: record.

**Problem.** [0257](0257-attacking-the-modellers-tools.md), [0360](0360-each-site-draws-its-own-folds.md) and [0361](0361-two-leaks-by-way-of-the-files.md) mended leaks, and nobody
had attacked the mends. A reader who wrote none of the code did so at `44023d9`, on three lenders of 12,000, 6,000 and 2,500 synthetic rows and a partner, with masked exchange on.
The target was to get nothing that `docs/security.md` did not concede. It was missed again, though nothing got past the gate: the leaks came from owners' files, and from one tool.

| What worked | Now |
|---|---|
| A first borrower still became the catalog's column names: from Parquet that pandas had made of a CSV file without a header, from a line `1,Alice Smith,own`, and from `Alice Smith,"$68,138.10",01/27/2020` | refused. The check serves both formats, knows amounts and such dates, and takes a lone 0 or 1 for a value |
| `means` of a 0/1 column with gaps gave 5027/5036 for one level: two counts that differ by three rows at each lender | its bins also merge until the zeros may be counted |
| In a file without keys, with 60 statements for each borrower, the draft made levels of their names | stated: the rules count rows |
| A column `KEY` was imported as data, so scripts can filter by it | stated |
| Two datasets without keys had the same folds, line by line. The page advised only unrelated keys | stated |
| Rule 7 passed a change to one row when its column turned from numbers to text, or was renamed while another gained a level | stated |
| A column with one cell was drafted as a date, which tells that it has one | stated |

`test_files.py` has the first three, the folds, and the column that turns to text.

**Why not mend the rest.** A site cannot tell which rows are one person's, or which column identifies them, without being told. Rule 7 would have to guess which old column or value
each new one stands for, and guards against a slip, not against the owner. The header check stays a guess too: `30-59` and `90+` must pass as names.

**What failed.**

- *Z'y.* Twenty products were tried, most with a flag or an amount that meets two defaults at each lender, or one row of one lender's range: plain, complemented, signed, shifted, as a gradient,
  inside a loss, and under `ifRefused`. Others had a rare level, or folds. All were refused. `woe` of those columns gave one bin, and a logit on the flag was refused.
- *Merged bins.* Every bin counted on the way by `describe`, `histogram`, `quantiles`, `woe`, `validate` and a winsorised fit was recorded, for 8 columns in 3 cohorts.
  Their intersections had 50 rows or none at every lender, and so had each class in the labelled ones.
- *Schemas.* A rare level and an absent one give the same error, which lists only declared levels. Rule 7 refused a row's change beside a new level, a move into one,
  a rare value's promotion, and a change in a column that was only renamed.
- *Folds.* Too many combinations were refused in a sum, a maximum, a cohort and a masked product.
- *Named refusals* named only declared columns and levels. Across sites they can name columns that are not at fault, which misleads but tells nothing.
- *Saved models* of four encodings held no row's continuous value and no rare level.

**Read, not run.** Forged fragments, among them the join of two datasets without keys, which only the planner refuses. Naming a refusal under approved scripts. `psi` and the AUC's ranks.
**Not examined.** Workers, timing, and the cryptography of masked exchange.
