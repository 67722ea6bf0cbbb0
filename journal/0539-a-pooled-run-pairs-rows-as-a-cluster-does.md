# A pooled run orders and pairs rows as a cluster does (W19)

Component: joins. Status: current.

**How it showed.** `run --pooled` gave other means for a range of rows, joined datasets with different keys by position, gave an empty
cohort one row, and gave `svd(t(X))` other signs.

**Cause.** It sorted rows by key across sites, and then forgot both the keys and which matrices were a dataset's rows.

**Fix.** The sites are put in order by the cluster's own `FederationMap`. A matrix that would be at the sites carries a `PooledRows`
mark, which passes through operations on rows and ends at an aggregate. Two marks that meet must have the same keys in the same order,
or the run ends in `KEY_MISMATCH`. That covers a partner beside lenders whose keys interleave, as on a cluster. The mark also makes an
empty cohort empty, and fixes the signs of `svd` by the short side. A site's file with no rows is refused, as its site would refuse it.

**Tests.** `PooledRunTest`, from `rowsGoSiteBySiteWhereKeysInterleave` to `theSignsOfTransposedRowsSingularVectorsAreThoseOfTheSites`.

**Cost.** Nothing on a cluster, but for a look at each operand's mark.
