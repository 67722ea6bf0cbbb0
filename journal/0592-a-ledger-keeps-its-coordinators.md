# H22: going from one coordinator to three hung, with no error

Component: ledger. Status: current.

**How it showed.** The first coordinator began hundreds of leader terms a minute, and no request was answered.

**Cause.** Ratis kept its stored group of one, while the coordinator counted the three in its settings.

**Fix.** `StartupCheck` compares the two, and refuses to start with both lists and what to do. Changing the members of a live ledger is still not offered.
Once a snapshot has cut the list from the log, only a file without a checksum has it. A difference of one name there is taken for damage, and the settings hold.

**Test.** `StartupCheckTest.aLedgerOfOtherCoordinatorsIsRefusedByName`.

**Cost.** Nothing.
