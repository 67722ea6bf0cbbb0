# HA17: A power cut in a change of the ledger's id left all three waiting

Component: ledger. Status: current.

**Found by** an independent model-run test, with an emulated power cut after a restore.

**How it showed.** One coordinator had stored the new id. After the cut, the other two kept the old one, each needed both others, and nobody led after 75 s.

**Cause.** A coordinator answered to the new id as soon as it had applied the change, and its peers stored the id on that word. But the change lay in SQLite's unsynced write-ahead log, for up to 2 s. It is in Raft's log too, which is applied only under a leader.

**Fix.** `IdChanges.follow` flushes the database before it answers to the new id. After a cut it finds the change again, and answers to both ids.

**Test.** `NewLedgerTest.aCoordinatorAnswersToANewIdOnlyOnceTheChangeOutlastsAPowerCut` reads the database without its write-ahead log. Its first form looked too late, after the periodic flush, and passed without the fix. It now looks as the first id is stored, and failed without it.

**Cost.** One flush at each coordinator after a restore or an accepted loss.
