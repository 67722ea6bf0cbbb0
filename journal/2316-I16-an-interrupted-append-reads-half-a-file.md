# I16: an interrupted append read a file that was being exported again

Component: import. Status: current.

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A load was stopped during `publish --append`, and run again. The first import went on at the site, took the half-written file for a whole one, and served 24,500 rows for 22,000.

**Cause.** Nothing compared the files after the import with what they had been when the command came.

**Fix.** `SourceStamps` notes each file's size, time and identity at the request. If any differs once it has been read, or a file has come or gone, nothing is published. That holds for whole publications too.

**Tests.** `AppendTest.aFileThatIsWrittenAgainAfterTheCommandCameIsNotTakenForAWholeOne`.

**Cost.** None to speak of.

**Not done.** Stopping when the caller hangs up. The caller can always go just after the commit, so a repeated command must cope with that anyway.
