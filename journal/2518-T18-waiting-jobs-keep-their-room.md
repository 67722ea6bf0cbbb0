# T18: Jobs that wait for a lost site keep their room at the others

Component: jobs. Status: current.

Found by an independent model-run check of the promises under faults. Thirty loops that carry row vectors ran on three sites, and one site was killed. Six jobs of 6 s that named only the other two then waited 130 s for a site that was idle.

**Cause.** `MemoryReservations` took a reservation back only when its attempt ended or its lease lapsed, and the leader renews the leases of attempts that wait. The one way out let in the first in line each minute, which here needed the lost site too.

**Fix.** A reservation lapses once its attempt has neither run a step nor asked for one for 15 s. `Admission` is told whose step has ended, so a long pass is not idleness. The values stay while there is room, and an attempt that goes on from them is let in at once.

**Tests.** `AdmissionTest.roomThatIdleJobsHoldGoesToOneThatWaits` and `jobsInALongPassKeepTheirRoom`.

**Cost.** After an outage more loops may be under way than the site has room for, and they then rebuild their vectors.
