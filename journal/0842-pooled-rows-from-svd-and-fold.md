# A pooled run's rows from `svd` and `fold`

Component: language. Status: current.

**Problem (W19).** In `run --pooled`, the left singular vectors and the folds were joined by position with a dataset of other keys. An empty cohort of the vectors had a row,
and `svd` of their transpose had other signs than on a cluster.

**Cause.** Neither was made by an operation that passes on the mark of `PooledRows`.

**Fix.** Both carry it.

**Test.** `PooledRowsTest`.

**Cost.** Nothing.
