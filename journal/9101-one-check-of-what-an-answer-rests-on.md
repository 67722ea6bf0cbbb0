# One check of what an answer rests on

Component: jobs. Status: current.

**The problem.** Each site judged only the steps that it was asked. A lender that a job had finished with, or read only through a partner, could not object: ER1, ER2, RO1, RO9, LK11 and LK15.

**The choice.** No new message. `RowBasis` has the pinned versions and the lenders' versions of the pinned ranges, and compares them with the sites' announcements. It runs at pinning, after every round trip, and once more before the result is stored, since a replay makes no round trip.
`LinkWait` sees at pinning that every lender has its range.

**Waiting for a link.** A prototype failed such a job at once. Three ways to wait were weighed:

| Way | |
|---|---|
| Pin, and pin again until the ranges fit | A site gives an open attempt the same version again, so each try would cost an attempt |
| Wait for the lender as for a site | A job with a long wait would be set aside for a site that is not among its own, and be resumed at once |
| **Wait on the announcements, and then pin** | Chosen. Only a publication between the two costs an attempt |

The wait is that for a silent site, since a link that the network blocks looks like one that is being made. A job that has asked to wait longer is set aside, and tried again.
A job that is submitted during a link is accepted without a plan, and its script's errors show only when it runs.

**Failing at pinning, and not at the `read`.** To withhold the dataset from the job's catalog would spare a branch that is never taken. But a resumed job must see the same catalog, and the lender's announcement has moved on by then.
