# T1: A leader that has lost its links to the sites keeps the lead

Component: ledger. Status: current.

Found by an independent model-run check of the promises under faults. The leader of three was cut off from the sites, but not from its peers. Every job failed after 126 s and blamed a healthy lender, which both followers heard.

**Cause.** Raft looks only at the links between the coordinators. For the same reason followers sent analysts for ever to a leader that they could not reach.

**Fix.** Each second the leader asks its peers which sites they hear, and how many requests they have redirected. `SuccessorChoice` names a peer that has heard more sites for 15 s.
It also names one that hears as many, and has redirected analysts three times over 15 s while none reached the leader. Ratis then transfers the lead to that peer.
The number of sites heard never falls with a hand-over, so the lead cannot circle, and a site that is down for all moves nothing.

| Not chosen | Why |
|---|---|
| Stepping down, and holding an ordinary election | The same coordinator may win, or another that is cut off |
| Followers probing the leader's API | They need not be able to reach it, and their path is not the analysts' |
| Requiring a peer that hears all that the leader does | A leader with one site would stay, beside a peer with the other sixteen |

**Tests.** `SuccessorChoiceTest` has the rule, `LeadReviewTest` both hand-overs on real ledgers, and the scenario `leader-without-sites` the whole system under load.

**Cost.** Two small calls a second, which extend protocol 5. A client that polls a follower of an idle consortium, and follows no redirect, draws the lead to that follower.

**What remains.** A leader that some analysts reach and others do not keeps the lead. So does one that no analyst reaches, if it alone hears the most sites.

**Later: sets, and not counts.** A model-run review saw that a leader which hears north and west stayed, beside a peer that hears south, though every job needed south.
The leader now first compares how many of its open attempts each could serve. The lead can therefore return when those jobs end, 15 s later at the soonest. `SuccessorChoiceTest.theSitesThatRunningJobsNeedCountFirst` shows it.

A hand-over cannot mend the leader that only some analysts reach, since the next may strand the others. A follower would have to relay requests, long polls and downloads over the ledger's link.
That was not built, and `LeadReviewTest` has a test that is expected to fail.
