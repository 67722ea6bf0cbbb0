# T9: a lone coordinator that was killed while busy did not start without its log

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. It asked for `accept-loss`, though its database held all that any client had been told.

The mark moved to the end of the log before entries were applied, so at a crash it was often ahead of the database.
At a lone coordinator it now follows the database (`MarkTiming`): a writer's reply and a reader's answer wait until the mark has reached what was applied.
Replies wait on a thread of their own. On the thread that applies entries, each entry would have cost a sync.

Cost: a read may wait for one sync of the mark. After a loss of power the database may still be behind the mark, and then rightly needs the log.

Test: `LoneCoordinatorTest.anEntryThatNobodyWasToldOfIsNotMissedWithTheLog`.
