# X15: An append that 0.2.0 had served made the upgraded site deny every job

Component: disclosure. Status: current.

**Found by** an independent model-run test of the upgrade.

**How it showed.** A lender had appended 80 rows to a table of 40 columns. After the upgrade every job on it was denied as `SMALL_BATCH`, until the next append.

**Cause.** For a table without a record, `BatchRule` finds the batches from the remembered tables. It passed over a last batch under the threshold, but a part needs 10 more rows than twice its columns.

**Fix.** It passes over any last batch that it would hold back today.

**Test.** `AppendTest.norALastBatchForWhichTheSiteCouldAnswerNothing`.

**Cost.** Answers from before that append can be subtracted from today's, as they could under 0.2.0. A larger old batch still binds the bins and segments, as a new one does.
