# Columns on demand

Component: store. Status: current.

**Problem.** `sum(X[, 1])` read the whole table. Reading less leaves holes in a tile, and the kernels multiply whole ranges of columns by weights that are mostly zero. A stale NaN there spoils an answer.
Zeros there are worse: the gate allows a column of zeros.

| Option | |
|---|---|
| Each consumer declares its columns | A dozen kinds of consumer would each need a right list. The footprints that they declare for memory are already incomplete, harmlessly |
| A narrow table of its own for each narrow view | No holes, but a panel for each job, and no stacking |
| **A column is read when it is first asked for** | Nothing to declare, and a consumer may join at any block |

`TileRows` hands out no memory but the panel, and each of its methods names the columns. In the panel, a column holds this tile's cells or zeros.
Reading ahead uses the columns that the same consumers asked of their last block. A wrong forecast costs a second read, and nothing else.
The tests' tables in memory now go through the real encoder and readers, so every test of the scan and the gate runs with holes.

**Three things still read everything.** The first two were found in the code, and the third by running scripts against the metric.

- **The evidence of a product's wide side** was gathered for all columns, to serve later jobs. For a view of at most an eighth of them it is now gathered, and remembered, for that set alone.
- **A product from a kept X'X** built the whole dataset's table. A narrow one builds its own.
- **Cleaning all the columns and then taking twelve** computed all 400. Such a selection is now compiled as a `RowFormula`, which computes only what is selected.
  That is done only where every step is exact, so that no bit changes. A `log` of the whole dataset before a selection of under 17 columns still reads it all.

| 12 of the dense book's 400 columns, on a cluster | Share of the table in each pass |
|---|---|
| Sums, PCA, CG (plain, standardized, carried, in a cohort, with rare categories), descent, IRLS | 2.2 to 3.3% |
| Imputed as a whole, and then selected | 3.0%, from 97 to 100% |
| The library's PCA; its ridge with a label and a cohort | 3.0%; 3.5% |

In a compressed table a share of the columns is not a share of the bytes. The tape book's first twelve columns without gaps are 10% of it, and twelve scattered ones 4.9%.
