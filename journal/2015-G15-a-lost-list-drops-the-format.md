# G15: with its list of versions lost, a running site imported without the dataset's format

Component: store. Status: current.

**Found by** an independent model-run test of a site's disks.

**How it showed.** `publications.json` was deleted under a running site. The next append read -999 as an income, and the mean was -20 for 55. A skipped column was served too.

**Cause.** The importer read the list from the disk again, and took a missing file for a site without datasets. The guard on schemas looked at the list in memory, and passed. Rule 7 read the history in the same way.

**Fix.** The list and the history are read once, at the start, and checked. All else uses the record in memory, and the upkeep writes any copy again that differs from it.

**Tests.** `TableImporterTest.aFormatOutlastsTheListOfVersionsOfARunningSite`.

**Cost.** Three small files are read each second.
