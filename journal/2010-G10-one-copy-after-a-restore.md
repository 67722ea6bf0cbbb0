# G10: a restored or upgraded lone coordinator served with one copy of its large results

Component: ledger. Status: current.

Found by an independent model-run test of backup, restore and upgrade. One changed byte lost a result, since `spare/files` was empty. Only the background check filled it, at 16 MB a second.

`restore` now writes both copies of the files and of the database. And each start copies any file that only one folder has, before the coordinator serves. That covers an upgrade, a lost folder, and a ledger that an earlier release has just restored.

An independent model-run test of this fix deleted the first database between the restore and the start. Without a folder `files/` the ledger passed for an old format, and was upgraded to an empty one.
With that folder it refused, since no mark vouched for the spare. `restore` now always makes the folder, and gives a lone coordinator a mark (`BackupTest`).

Cost: a lone restore writes twice as much, the first start after an upgrade copies every file, and each start lists both folders.
Tests: `OneDamagedCopyTest.aRestoreWritesBothCopies` and `aLedgerWithOneCopyHasTwoBeforeItServes`.
