# K39: A coordinator that restarts in an outage, with a wrong clock, fails jobs early or late

Component: jobs. Status: current.

Found by the promise checker's scenario `clocks-in-an-outage` ([1910](1910-four-faults-of-a-machine.md)).

It repeats in the simulation. A lender is cut off, and after 60 s the leader restarts with its clock a month ahead. The job has failed before 119 s.

**Cause.** After a restart only the wall clock can tell the age of the last leader's record of silences. Up to 30 s of that age are believed.

| Considered | Why it is not enough |
|---|---|
| Believing none of it | With right clocks, jobs would be late by each restart. `OutageTest` holds them to the deadline across a restart of 10 s |
| Disbelieving an age that is negative or very large | A clock that is 30 s ahead does the same harm, and a long stop is a true large age |
| Asking the peers | A lone coordinator has none |

**Fix.** The other sites' monotonic clocks span the restart. Each keeps the last leader's clock running, from the stamps on its beats (`LastLeaderClock`), and gives its reading in a session's first heartbeat.
The record carries a reading of the same clock, so the difference is its age. The new leader goes by the wall clock only until a site has spoken that was still hearing the old one. No job fails in its first 5 s.

Reporting the time since the last beat was not chosen: records are 4 s apart and beats 2 s, which would use up the promise's margin.

**Cost.** About 20 bytes in that heartbeat, which extend protocol 5. If every other site has restarted too, or there is none, only the wall clock is left, as before.

**Test.** `OutageTest.theDeadlineHoldsWhenARestartedLeadersClockIsWrong`, for clocks that are a month ahead, 25 s ahead and a month behind.
