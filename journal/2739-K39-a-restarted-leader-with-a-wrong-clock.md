# K39: A coordinator that restarts in an outage, with a wrong clock, fails jobs early or late

Found by the promise checker's scenario `clocks-in-an-outage` ([1910](1910-four-faults-of-a-machine.md)). **It is not mended.**

It repeats in the simulation. A lender is cut off, and after 60 s the leader restarts with its clock a month ahead. The job has failed before 119 s.

**Cause.** After a restart only the wall clock can tell the age of the last leader's record of silences. Up to 30 s of that age are believed.

| Considered | Why it is not enough |
|---|---|
| Believing none of it | With right clocks, jobs would be late by each restart. `OutageTest` holds them to the deadline across a restart of 10 s |
| Disbelieving an age that is negative or very large | A clock that is 30 s ahead does the same harm, and a long stop is a true large age |
| Asking the peers | A lone coordinator has none |

The other sites could tell, since their monotonic clocks span the restart. That needs a new figure in their heartbeats, and has not been built.

`OutageTest.theDeadlineHoldsWhenARestartedLeadersClockIsAhead` is expected to fail.
