# G30: A late consent stayed on the leader

Component: ledger. Status: current.

**Found by** an independent model-run attempt to break the fix of [G21](3600-G21-late-consent-silence-and-the-clock.md).

**How it showed.** The operator created `accept-loss` machine by machine. The first file was enough, and the lead moved to a machine that got its own later. That one stayed. When snapshots were put back by mistake, it counted as consent, and three completed jobs answered 404.

**Cause.** A follower deletes the file all the time, but a leader did so only as it began to serve. G21's fix let consent come while the coordinators run, and so made this likely.

**Fix.** The leader deletes it for as long as it serves. That costs one failed `unlink` every 50 ms.

**Test.** `OldLedgerTest.aLeaderThatServesSpendsAConsentThatComesLate`.
