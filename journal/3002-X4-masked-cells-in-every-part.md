# X4: a masked cell was counted only in all, and in the last batch

Component: joins. Status: current.

**Found by** a model's reading of the rule for parts: see [2461](2461-X4-masked-cells-and-new-rows.md).

**How it showed.** A product left although a partner's flag had one row in the lender's last two batches, or 49 in one segment of the cohort.

**Cause.** The lender outlined each set only twice.

**Fix.** Each site that needs approvals numbers its rows by the segments and folds that its cohort tests (`RowParts`). `RowSubsets` measures each set once for every part and batch, and adds those up, so the pass is no longer. The secret count is unchanged.

**Tests.** The four `underApprovals` tests of `SecretCountTest`.

**Cost.** The sets are multiplied by the parts and by the versions, and each that needs counting is a masked column on the link. After twelve appends, two one-hot blocks of 18 levels pass the limit of 16,384 pairs, and the product is refused.
A partner's dense columns cost nothing more. The time was not measured.
