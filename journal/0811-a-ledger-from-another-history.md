# A ledger from another history could be taken back

Component: ledger. Status: current.

A second reading of the fix to L4.

**How it showed.** In a test. An earlier release sets all three ledgers aside, and the operator begins anew but keeps those folders. Later one coordinator
is behind its mark. It took the abandoned ledger back, since that had later terms, and could have won an election with it and overwritten the others.

**Cause.** Any sound `damaged-*` folder whose last entry was as late as the mark counted as the one that the mark describes.

**Fix.** No folder is taken back. We first required that it hold the very entry that the mark names, but a ledger has no identity, and an abandoned one can have the same term at that index.

**Tests.** `StartupCheckTest.aLedgerThatWasSetAsideStaysThereEvenIfItHoldsTheMarksEntry` and the two after it.

**Cost.** Where an earlier release has set sound ledgers aside, the operator moves them back by hand.
