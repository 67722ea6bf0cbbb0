# A coordinator that alone was restored kept its mark of a lost history

Component: ledger. Status: current.

Found by an independent model-run test of the fixes to restore. A backup was restored at one of three coordinators, which then caught up. When it later led, it refused jobs while an unrelated site was down.

`HistoryLoss` marks a restored, partly salvaged or abandoned ledger, so that its leader distrusts what it says of the sites. The mark is written outside the log, so the other two never had it.

Each leader now writes its own mark, or that it has none, through the log. A restore skips Raft terms and so forces an election, which the restored coordinator cannot win while it lacks entries.
Hashing the mark with the jobs would have shown the difference too, but would have set a sound ledger aside.

Cost: one entry for each leader term. Test: `HistoryLossTest.theMarkOfOneRestoredCoordinatorGoesOnceItHasCaughtUp`.
