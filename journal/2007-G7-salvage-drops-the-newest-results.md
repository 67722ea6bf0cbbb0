# G7: a salvage dropped the newest results

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. The first database lost its last page just before the spare had caught up. The coordinator said "going on with every job", and answered 503 for that result.

`Salvage` took the first database whose rows added up, and looked for pieces only in the two databases. The entry that held the piece was older than the chosen head, so it was not replayed.

`PieceSources` now also looks in the log, by the piece's hash. The log is cut only behind the spare, so one of them has it. A job with a piece that is nowhere is named in the log.
Falling back on the spare and replaying from there was the other way. It fails if the log has a gap, where a search by hash does not.

A salvage is now whole only if it also reaches the head of each database, and takes a database before the bare log, which lacks whatever was not written by an entry.

Cost: one more read of the log, only if a piece is missing. Test: `OneDamagedCopyTest.aPieceThatTheSpareHasYetToGetIsSalvagedFromTheLog`.
