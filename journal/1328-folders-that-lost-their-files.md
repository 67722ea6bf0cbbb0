# Folders that lost their files passed for a confirmation

Component: store. Status: current.

Bug L7 by another way. Found by a tester who checked the promises.

**How it showed.** The files under a site's `mark_dir` were deleted, and the folders stayed. The site started, served its first and withdrawn version, and deleted the published tables.

**Cause.** An operator confirms `source_dir` by making the folder `store`. The site took any such folder for that.

**Fix.** Only an empty one counts, and a real store always has a folder within it. A file stands for the confirmation until the import has succeeded, so one that fails can be tried again.

**Test.** `SiteMainTest.doesNotTakeFoldersThatLostTheirFilesForItsOperatorsConfirmation`.

**Cost.** None. Someone who empties `store` itself, folders and all, still gives the confirmation.
