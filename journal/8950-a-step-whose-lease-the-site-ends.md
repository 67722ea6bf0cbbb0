# A step whose lease the site ends

Component: jobs. Status: current.

## The problem

The promise checker found jobs that ran for ever, with no fault and no `waiting_for`. Each had a step open at a site when that site ran `publish --erase`. Eight of eight long jobs hung in a direct trial.

A leader has no timer for a step, since a scan may take hours. It asks again only if the link breaks or the site says `busy`. The site sent nothing for a step whose lease had ended, on the belief that only a leader ends leases.

| Who ends a lease | Does a leader wait? |
|---|---|
| The leader's `Close`, or its `Open` of the next attempt | No |
| A new term, or a second `Open` | No, and a deposed leader must hear nothing |
| An erasure | Yes |
| No beat has named it for 30 s, or no leader was heard for two days | Perhaps |
| The site's stop | The links close |

## Options

**Hang up after an erasure.** This came first, and ended the hang in that trial. On reading, it had three faults.

- It had to guess whether a reply was owed, from the steps in hand. A step that is answered from verdicts on disk is not among them. At a site with partners it gave up guessing, and hung up whenever any attempt was open, which it read before it took the lock.
- It ended the links to all coordinators.
- It left the lapse. With the leases taken out of the beats for 40 s, a step that was scanning never got a reply. Nobody has seen that on a cluster.

**Reply `VERSION_GONE`.** It saves one exchange, but is wrong for a lapse, so each cause would need its own reply.

**Reply `busy` unless a leader ended the lease.** Chosen. The leader asks again, and `Attempts.step` gives the true answer: the version is gone, or there is a new lease. Silence is now the exception, which `Lease.abandon` asks for, so a new way to end a lease cannot bring the hang back.

A step that waits for memory has had its `busy` already, and one that waits on the link has no lease yet. Both meet the erasure when they are next handled.

## Evidence

`EndedLeaseTest` has an erasure at a lender, one at a partner, and the lapse. `MaskedTriesTest` has an erasure at either end of an exchange. All five never end with the old `Steps` and `MaskedSteps`.

A wrong guess: the masked product was expected to fail its job with `VERSION_UNAVAILABLE`. The job starts again, since the step that follows a build finds the version gone. A joined sum passes through the same `MaskedSteps`, but was not tried. By reading, its job fails by that name unless the round has other work for the site.
