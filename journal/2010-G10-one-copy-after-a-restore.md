# G10: a restored or upgraded lone coordinator served with one copy of its large results

Found by an independent model-run test of backup, restore and upgrade. One changed byte lost a result, since `spare/files` was empty. Only the background check filled it, at 16 MB a second.

`restore` now writes both copies of the files and of the database. And each start copies any file that only one folder has, before the coordinator serves. That covers an upgrade, a lost folder, and a ledger that an earlier release has just restored.

Cost: a lone restore writes twice as much, the first start after an upgrade copies every file, and each start lists both folders.
Tests: `OneDamagedCopyTest.aRestoreWritesBothCopies` and `aLedgerWithOneCopyHasTwoBeforeItServes`.
