# A pair's outage is timed across leaders

Component: joins. Status: record.

Bug H13, the part that [0583](0583-one-outage-for-each-pair-of-sites.md) left.

**How it showed.** The leader was killed 100 s into an outage between two sites, and the next waited two minutes more.

**Cause.** The pair's clock was in the leader's memory alone.

**Fix.** Each site keeps for how long it has failed to reach each peer (`UnreachedPeers`), and says so when a try fails. A leader's first try sets the pair's clock to the shorter
of the two counts. That try never fails the jobs by itself. A site forgets its count when it restarts, or after 45 s without a failed try, since the link may have worked meanwhile.

**Tests.** `MaskedTriesTest.anOutageBetweenTwoSitesIsTimedAcrossLeaders` and `aNewLeaderDoesNotGiveAPairUpEarly`.

**Cost.** Protocol: `PeerLost.apart_seconds`. A leader that takes over at the deadline needs two tries, about 21 s, before it fails the jobs.
