# G13: a site that began anew served an export with half its rows

Component: store. Status: current.

**Found by** an independent model-run test of backup, restore and the operator's procedures.

**How it showed.** With `state_dir` and `mark_dir` lost, and `source_dir` left at the first export, a job completed with 1,000 rows for 2,000.

**Cause.** The only check compared with tables in `state_dir`, and allowed a tenth fewer rows.

**Fix.** That of [G2](2002-G2-an-old-mark-disk-drops-publications.md). A site that starts anew takes its last version from `state_dir` if it can. Otherwise it imports `source_dir`, and serves that only if it gives the very version that the log's folder or the ledger
remembers. Anything else needs a second consent, and the message that asks for it has both counts of rows.

**Tests.** `SiteFilesTest.aSiteThatIsToldToStartAnewDoesNotGoBackToItsFirstExport`, and `LostPublicationTest.aSiteThatBeginsAnewFromItsFirstExportServesNothing`.

**Cost.** An export that is newer than the last publication needs that consent too, since the site cannot tell that it holds the old rows.
