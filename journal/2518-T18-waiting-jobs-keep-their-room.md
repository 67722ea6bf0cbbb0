# T18: Jobs that wait for a lost site keep their room at the others

Found by an independent model-run check of the promises under faults. **It is not mended.**

Thirty loops that carry row vectors ran on three sites, and one site was killed. Six jobs of 6 s that named only the other two then waited 130 s for a site that was idle.

`MemoryReservations` takes a reservation back only when its attempt ends or its lease lapses, and the leader renews the leases of attempts that wait. The one way out lets in the first in line each minute, which here needed the lost site too.

A reservation should lapse once its attempt has had no step for some seconds while others wait. Its values can be rebuilt. `Admission` must then be told whose step has ended, so that a long pass does not count as idleness.

`AdmissionTest.roomThatIdleJobsHoldGoesToOneThatWaits` is expected to fail.
