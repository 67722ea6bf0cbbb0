# X6: two versions differed by one row in a bin, and the manual's erasure gave the borrower away

Component: disclosure. Status: superseded in part by [7000](7000-rolling-books.md).

**Found by** an independent model-run test of disclosure at sites that admit only the library.

**How it showed.** The same table of means before and after a publication gave 16 incomes of dropped rows, 13 rises of changed rows, and one row that was added among old keys. An erasure with 49 new loans gave the erased income.

**Cause.** The site knew only the sizes of earlier versions, and took a table's last rows for its new ones. It skipped a growth of under 50 rows, and forgot the sizes when an erasure deleted their lists.

**Fix.** At a publication `RowChanges` compares the new table with the served one, by key and by the columns that both have. Its result is a `RowHistory`, which is stored with the version and holds only positions.

- If the old rows are all there and unchanged, it notes where the batch begins. These marks are kept for good.
- Otherwise it notes the *witnesses*: up to 32,768 rows that are really new, and not merely under another key or on another line. Nobody can say in which bins the dropped rows lay.
  So under [the rule for parts](2450-every-sum-is-judged-in-each-part.md) a set with any rows in a part needs enough witnesses there, or rows of later batches.
- `BatchRule` holds back a version with too few new rows, and says how many it needs.

**Tests.** `PartRuleTest.anErasedRowMustHideAmongNewOnesInEverySum` and `rowsUnderNewKeysHideNothing`. `DifferencesTest` draws thresholds, appends, insertions, changes and erasures,
and requires any two released sums of one term to differ in no rows or in enough. It sends fragments, and not library calls.

**Cost.** Under approvals a correction waits for the next batch. A whole publication reads both tables twice more. After one erasure or correction, a segment or a level that gets no new rows stays refused.

**What was rejected.** Keeping the departed rows, which would be exact, but is no erasure. Counting only rows beyond the old last key as new, which would stop every partner's append.
Counting a changed row as new: it hides nothing in its other columns.

**Left open.** A version is compared only with the one that it replaces, so a batch that is withdrawn and published again with few changes is held only to rule 7.
An append among old keys is treated as if it had dropped rows, which is stricter than it need be. To spare past years after an erasure, note at the publication which declared segments lost no row.
