# Short jobs are slow after a new leader

Component: testing. Status: superseded by [0292](0292-faults-against-predicted-loops.md).

*Superseded by [0292](0292-faults-against-predicted-loops.md): the scenario now passes on eight cores.*

**Problem.** At `5575030`, `outages` at size `stand-in-slowly` violated `others-proceed` four times. That claim says that a short job which comes in the first
60 s of an outage, and does not need the missing site, ends before the 120 s are up. Every other claim held. The code was not changed after that, so this is open.

**What the record shows.** The four jobs carry a vector through 12 iterations at the lenders, while a partner is cut off. Times are from the cut. Its command
took 4 s and the check counts from that command's start, so the limit is 116 s.

| The same machine, eight cores | `5575030` | `191dab0`, run to compare |
|---|---|---|
| Such a job's wait, if it came in the 40 s before the cut | 39 to 49 s | 41 to 52 s |
| The same, wholly within the outage and before the leader's death at 60 s | 35 to 39 s | 35 to 38 s |
| When those that the new leader began again ended | 132 to 133 s | 117 to 121 s |
| Violations | 4 | 4 |

So the outage did not slow them, and the leader's death did. For one of them the largest lender logged a step every 3 s in the first attempt. In the second, step 2
took 18 s, while the whole burst began again, and each later step 4 s. They kept that pace through the moment at which the blocked jobs failed. A light job rides the
same laps as 80 logistic fits, so its 14 round trips take 14 of their rounds (`0143` names this limit).

**A first guess, not shown.** Each step of these jobs now has three partials, since a loop that is no convex descent has its twin at every site (`0148`). That may be why
the later commit is 12 s later. But before the leader's death the two were level, and one run of each cannot tell a regression from noise.
`site-paused`, `site-killed`, `leader-lost` and `coordinator-disks` also took 26% to 52% longer than at `0fa2c45`, on other machines of that kind.

| What could be done | Cost |
|---|---|
| Let a light job take laps of its own beside the convoys | more passes, which the main job pays for |
| Have a new leader begin the jobs that had cost least first | it spares at most the 18 s, and was not tried |
| Allow a job more time if its attempt was lost | a weaker check, fitted to a failure: **not done** |
| Run it at size `stand-in` on 32 cores, which is the size that was asked for | not run |

At size `full` the scenario passed on this commit, and so did `absences`, in which the leader stays up.

**On 32 cores.** `outages --size stand-in` then ran once on the same commit, and passed (`docs/verification.md`). The failure on eight cores stands.

**Mended later.** `0292` has the cure, and the run that passed on eight cores.
