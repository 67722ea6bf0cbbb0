# A ledger from another history could be taken back

A second reading of the fix to L4.

**How it showed.** In a test. An earlier release sets all three ledgers aside, and the operator begins anew but keeps those folders. Later one coordinator
is behind its mark. It took the abandoned ledger back, since that had later terms, and could have won an election with it and overwritten the others.

**Cause.** Any sound `damaged-*` folder whose last entry was as late as the mark counted as the one that the mark describes.

**Fix.** A folder is taken back only in place of an empty ledger, and only if it holds the very entry that the mark names.

**What is left.** A ledger has no identity. An abandoned one that happens to have the same term at the mark's index still passes, if the present one is empty.

**Tests.** `StartupCheckTest.aLedgerOfAnEarlierHistoryIsNotTakenBackHoweverLateItsTerm` and the one after it.

**Cost.** Nothing.
