# RO4: a view went on answering from a withdrawn export

Component: store. Status: current.

**Found by** an independent model-run test. The owner went back from a wrong February to January, in which a view had waited. That view was answered from February.

**Cause.** The site searched all that it held for the newest version that served the view.

**Fix.** Each table records which earlier tables may answer beside it, and going back brings that record back. See [9102](9102-a-table-records-what-answers-beside-it.md).

**Test.** `RollingBookTest.goingBackWithdrawsTheLaterExportFromEveryViewAlsoAfterARestart`, and `CountErasuresTest` for a store without the record.

**Cost.** If the version that answered then is no longer kept, the view closes until it has enough changed rows.
