# G8: a sound spare was overwritten with a damaged copy

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. A result had a flipped bit in the first database, and the log was lost. The spare could not follow, was copied anew, and the last sound copy was gone.

The copy was "proven sound" by a check that hashes rows, and no pieces. `PieceSources.mendFromSpare` now checks each piece of the copy, and takes a damaged one from the old spare, even if that spare's own header is damaged.
`backup` had the same gap, and listed a job as damaged although the spare had it whole. It uses the same method.

Cost: each copy is read once more. Tests: `OneDamagedCopyTest.aSpareThatIsCopiedAnewKeepsThePiecesThatOnlyItHad` and `aBackupTakesFromTheSpareWhatTheFirstDatabaseHasLost`.
