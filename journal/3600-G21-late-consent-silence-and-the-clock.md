# G21: late consent, silent sites and the clock

Component: ledger. Status: current.

**Found by** [an independent model-run reading](2813-a-second-reading-of-the-new-scenarios.md) of [the first fix](3403-G21-the-wrong-ledger-had-the-later-term.md). In each case the jobs ended in `damaged-N`.

| How it showed | Cause | Fix |
|---|---|---|
| Three empty coordinators elected a leader, whose log then displaced the disks that were mounted | 6 s of silence counted as "no site has served another" | An empty log elects nobody until every site has said so, or the operator consents. It could serve nobody before that anyway |
| `accept-loss`, created when the log advised it, left the ledger in a low term | Consent raised the term only before the first election | The leader stores the new term in the ledger (`NewHistory`). Its followers refuse earlier terms, so it is deposed, and the next leader goes on by the stored consent |
| After a second loss, a clock that was set back gave a term below the first | The clock was the only bound | The term must also pass the sites' fences, which never go back. A restored ledger is held to that too |

The raise before the election is gone, so there is one way for early and late consent. The advice in the log is now right as it stands.

**Not taken.** Ignoring a late consent would have made the operator restart all three. Raising the term only at the coordinator that has the file fails when another wins the next election, and Ratis cannot be made to prefer one.

**Cost.** Consent takes one more election, 2 to 3.5 s, and up to 6 s from the start for the sites to connect. Among three it always counts as a loss, so jobs on all sites wait until each has connected.
A new consortium of three has no leader until all its sites have connected. `CoordinatorNodeTest`, which runs no site, now needs the consent.

**What stays.** If no site connects in those 6 s, the clock is still the only bound. Waiting for a site would defeat the consent, which exists for when none can be started.
Raising the term when a late site shows a later fence would let any site depose the leader at will.

**Tests.** `NewLedgerTest`, and `OldLedgerTest.consentAfterTheElectionOutranksTheLedgerThatWasGivenUpAndCountsOnce`.
On real processes, empty disks with no site and a late consent each kept every job, once.
