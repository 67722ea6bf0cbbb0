# Where a submission and a mean wait

Component: jobs. Status: current.

**Problem.** [7940](7940-where-the-time-goes.md) accepted 1,000 jobs in 54 s, and a mean waited 5.7 s at the median and up to 29 s. Nobody knew where.

**Method.** 125 of the dense burst's jobs on four hyperthreads, which is the same load for each core: one coordinator with 4 GB, three lenders of 10,000 rows, cold JVMs, and a mean every half second.
A job's `seconds` divides its wait, and the nodes' logs date each message. Other work shared the machine, and the same build's burst took 69 and 81 s. Answers were not checked.

| Suspect | Finding |
|---|---|
| The ledger's syncs, a place | Under 0.1 s |
| The link's queue on the wire | Not seen. Large replies have a link of their own |
| **The site's link thread** | It took every job's requests in order, and decoded, checked and planned each. An `Open` that needs a millisecond was logged 2 to 3 s after it was sent, and the step waited as long again |
| **The planning queue** | In two runs of six a mean's first planning met cold code. That cost was remembered, and put all later means behind the burst, for up to 14 s |
| **Running jobs** | Planning was 17% of the leader's samples. The jobs that it had accepted took the processor from it, at the leader and at the sites |
| The site's scan | The first means waited 7 s, while cold code built tables |

## Each change

They add up from row to row, and each is one run.

| | Last accepted, s | Means: median, 90%, longest, s | Last job, s |
|---|---|---|---|
| Before, twice | 19.8, 19.9 | 0.9, 5.5, 9.2 and 0.9, 5.3, 8.9 | 81, 69 |
| A short job's requests pass a site's backlog | 19.8 | 0.7, 9.4, 15.7 | 99 |
| Long jobs wait while scripts queue to be planned | 11.1 | 0.7, 2.9, 9.1 | 72 |
| A cold planning is forgiven; a small reply takes no lock; the witness has a thread | 11.4 | 0.6, 1.4, 3.2 | 76 |
| Threads start in slices of 10 ms; merged with other changes, on a busier machine | 13.9 | 0.7, 2.3, 4.0 | 94 |

The second and third rows met the cold planning, which hides their gain. After acceptance, the means of seconds 17 to 21 took 0.7 to 1.7 s in the second, against 4 to 7 before.
The three changes of the fourth row were not timed apart. The last row gains nothing that this rig can show: starting 125 threads had held the dispatcher's lock for a second, and 1,000 would hold it for longer.

**Passing.** The leader marks the first 16 steps of a job whose plan is short. A site's link reads up to 4 MiB ahead, takes each step's dictionary entries in order, and handles a marked request at once.
It passes nothing of its own job, and no beat that may forbid the site to serve. The site cannot tell by itself: an `Open` has no cost to go by, and a library's mean has a longer script than a descent.

**Waiting for the planner.** It lasts 20 s at most, and spares short jobs and those with a priority. On separate machines the sites idle meanwhile, which is the price.

## Not taken

| Option | Why not |
|---|---|
| Niceness 10 for the scans' and the long jobs' threads | Tried from outside. The link's backlog went, but acceptance took 25 s, and the first means 14 s behind the starved scan |
| Accept after the rehearsal, and plan later | The proof's objection is 28% of planning and the search 22%, so it would halve the rest. It needs a new entry in the ledger |
| Less garbage, cheaper links | 81% of what the leader allocates is in the jobs' threads, nearly all for proofs and the accuracy check, and 1.4% on the links. No plain gain was found outside those |

**A wrong guess.** That the site's scheduler was at fault. With warm JVMs the old code's means took 0.5 s at the median and 2.9 s at most, though 150 jobs took 36 s to be accepted. Three sites understate the backlog of seventeen.

**What is left.** The aims of 5 s, and of 99% within 2 s, are missed. In the first 22 s the leader's compiler took as much as its planning. The slow means now come while all jobs compute at the leader at once.
