# I11: an export beside the sites' folders was left out

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** With `data/east.zip`, jobs counted 400 of 600 rows.

**Cause.** Only the folders of `DATA` were looked at.

**Fix.** `StrayFiles.requireNoneBesideSites` refuses a file there that looks like data, and a link that leads nowhere.

**Test.** `UpCommandTest.leavesOutNoExportThatLiesBesideTheSites`. `letsOtherFilesLieAboveTheSites` had asserted the bug, and now has only a backup, a hidden file and notes.

**Cost.** A pooled copy or a download must be moved away or hidden.
