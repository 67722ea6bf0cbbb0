# X4: a masked cell was not counted among the new rows

Component: joins. Status: current.

**Found by** a model's reading of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** A lender's amount times a partner's flag left although the flag had under 50 of the lender's new rows. The same product before the append gives their sum.

**Cause.** Each site counts its own sets in parts. The rows that two sites' sets share are counted in secret, and only in all.

**Fix.** A lender that needs approvals outlines each set twice: in all its rows, and in its last batch. The secret count treats both alike.

**Test.** `SecretCountTest.underApprovalsAPartnersFlagNeedsEnoughRowsOfTheLastBatch`.

**Cost.** After an append, up to twice the pairs are counted, and a partner's bins must be wide enough for the batch.

**Left open.** Earlier batches, and each segment and fold by itself. The same means would do, but each is a further masked column for each set. Twelve months would multiply the pairs by 13, and two one-hot blocks of 18 levels would pass the limit of 16,384.
`underApprovalsAPartnersFlagNeedsEnoughRowsSinceEachVersion` is expected to fail.
