# A second check

Component: testing. Status: record.

An independent checker repeated [the first check](0780-a-check-after-the-first-fixes.md), and added the requests and faults behind the later fixes.
Every node was its own process. It recorded all requests, replies, faults and boundary logs, and then judged that record against the promises, with NumPy on the pooled rows as the oracle.
Each run in the table had three lenders, a partner, 12,000 rows, 80 ms links and, unless it says otherwise, three coordinators. Each published under load, and ended by
killing every node and reading every job again. Two clusters shared six cores. Runs 8801 and 8802 were at `9547b4ff`, and the others at `166b8b0a`, which differs only in documents, unless a commit is named.

No answer was wrong, and no job, result or log line was lost. Two new bugs were found, and both cost availability. One reading of memory is not explained for certain.

| Run | Seed | Jobs | Answers compared, worst error | Verdict |
|---|---|---|---|---|
| Thresholds, clamps and rounding of fitted scores, also in loops; five leaders killed | 8801 | 217 | 160, 1.8e-15 | held; no stable script was refused, and no tie was returned |
| Masked joins; a leader and the partner killed; one link between sites down for 10 s, then 140 s | 8802 | 462 | 307, 8.6e-15 | **failed**: four jobs that came after the link had healed |
| Only approved scripts; a threshold raised, and approvals, a dataset and analysts withdrawn under running jobs, twice with a restart | 8803 | 424 | 227, 4.0e-15 | **failed**: one reading of memory. Nothing forbidden was logged more than 0.25 s after a change |
| The same, to find the cause of that reading | 8803 | 412 | 227, 4.0e-15 | held |
| Mixed faults at all nodes | 8804 | 256 | 178, 3.0e-15 | held |
| A rolling restart, with publications during loops; then a lender removed from `sites`, the leader killed, and the lender put back | 8805 | 256 | 166, 2.3e-15 | held |
| A partner paused for 145 s, and the leader killed | 8806 | 648 | 393, 1.0e-14 | held; 12 of 12 doctored records were caught |
| Six leaders killed under loops that carry a vector | 8807 | 256 | 181, 3.0e-15 | held |
| Disks stall: a partner's for 145 s, a lender's for 15 s and the leader's for 42 s | 8808 | 242 | 136, 1.1e-14 | **failed**: the leader was not replaced |
| Mixed faults, with a lone coordinator | 8809 | 284 | 209, 1.3e-14 | held |
| 18,000 connections of strangers and 4,200 unread requests; a leader and a lender killed | 8810 | 142 | 105, 4.9e-15 | **failed**, by the checker's own mistake. Bystanders' short jobs took 1.3 s at the median, and 26 s at worst |
| The masked joins of 8802 at `ce7a95f0`, which has the fix, with half the long jobs | 8811 | 399 | 230, 2.7e-14 | held only within the 1 s that this check allowed: the first job failed 119.5 s into the outage, where 120 s are promised, and the cause was not traced. The healing was not timed to meet a probe |

## A leader whose disk stalls is not replaced

In run 8808 no other coordinator took over, and the partner's jobs failed 140 s into its outage, where 130 s are promised. A cluster with one site then showed it alone, at `ce7a95f0` (seed 8812).
The leader's `fsync` and `fdatasync` were held for 101 s, and nobody else led in that time. A waiting job completed 3 s after the disk came back.

`ProgressWatch` does notice after 30 s, and the coordinator begins to close. But `Replica.close` ends its periodic tasks before the Raft server. It interrupts the one that is syncing
`PeerHighWaterMark`, and interrupting a thread in a file channel waits for its call to return. So the leader's heartbeats go on, and the others never stand.
All the node's disks were stalled. A stall of `state_dir` alone was not tried.

## Jobs that came after a link had healed

In run 8802 the masked jobs of the outage's first 115 s failed on time, at 125 to 126 s. But four that were sent up to 4 s after the link had healed failed with `SITE_UNREACHABLE` too.
The lender had dialled for an older build some 40 ms before the healing, and the partner waited 5 s for that call. `PeerOutage` dated its verdict at the end of that try, so it covered builds that had begun meanwhile.
`e30d7dcd` dates it at the beginning.

## A reading of 3,201 MiB

Run 8803 recorded that much for a lender that was killed and restarted, where 1,088 MiB are allowed and 300 are usual. The likely cause is the checker. It goes on reading a dead node's process id,
the machine reused its ids every few minutes, and a thread's id reads as its whole process. The site's heap is limited to 732 MiB. Run 8804 had a reading of 807 MiB, also at a restarted lender.

The record does not hold the id, so this is not proved. The run was made once more with a watcher that checks whose id it reads, and with the compiler's memory logged.
The fullest site had 313 MiB, and the largest compilation took 23 MiB. No later run had more than 330 MiB.

## The checker's own mistakes

In run 8802 it took the outlines that two sites send each other for 598 stamps that two coordinators had used. The same record was judged again without them.
In run 8810 it asked for a job as another analyst, who happened to be the slow reader, and got a rightful 429 where it expected 404.

## After the last fixes

Another reader made two more runs at `430a7e28`, and both held: mixed faults (seed 8821, 276 jobs, worst error 1.6e-14), and eleven coordinators killed under loops that carry a vector (seed 8822, 257 jobs, 2.5e-15).

## Not reached

A link between sites that goes silent without a reset, a change of leader while such a link is down, a change of policy during a masked build, and secret counts.
Workers, flipped bits, full disks, archives, false clocks, upgrades, the loss of a quorum, crowds that test memory, the run with 17 sites, and a recount of releases.
