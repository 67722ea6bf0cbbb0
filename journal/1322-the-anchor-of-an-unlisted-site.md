# A site lost its anchor while it was not listed

Component: ledger. Status: current.

Bug L8 by another way. Found by a tester of the operator's tools.

**How it showed.** A lost site was taken out of `sites`, restored from a backup and listed again. It served at once on a log that lacked the releases of ten jobs, and its audit was clean.

**Cause.** All anchors are one value in the ledger, which each leader wrote anew from the sites that it listed.

**Fix.** A leader carries on the anchors of the sites that it does not list, and gives them to auditors with the rest.

**Test.** `RollbackTest.aSiteThatIsUnlistedForAWhileKeepsItsAnchor`.

**Cost.** A name that is used again with an empty log needs the loss to be recorded first. No format changed.
