# A third check

Component: testing. Status: record.

The independent checker repeated [the first check](0780-a-check-after-the-first-fixes.md) at `205cf4db`, with the faults that [the second](1000-a-second-check.md) did not reach.
Every node was its own process. It recorded all requests, replies, faults and boundary logs, and then judged that record against the promises, with NumPy on the pooled rows as the oracle.
Unless its options say otherwise, a run had three lenders, a partner, three coordinators, 12,000 rows, 80 ms links, 12 analysts with long jobs and one short job a second. Each published under load, and ended by
killing every node and reading every job again. Runs 9001 and 9012 had no other cluster on their six cores. Otherwise up to three clusters shared them, and kept them full, so restarts were slow and fewer faults fell in a run than usual. No run was repeated.

No answer was wrong, and no job, result or log line was lost. One new bug was found, which costs availability. [The verdicts](1402-past-verdicts-and-fault-runs.md#the-verdicts) rest on these runs, on CI, and on the bugs that other readers found in the same commit.

The command is the checker's, `promise_check.py PLAN OPTIONS --seed SEED`. It is not part of this repository. A plan with a star was written for this check.

| Seed | Plan and options | Faults | Jobs | Answers compared, worst error | Verdict |
|---|---|---|---|---|---|
| 9001 | `chaos --lenders 14 --partners 3 --analysts 200 --rows 42000 --short-rate 2` | 15, of every kind | 466 | 366, 1.6e-14 | held; the fullest site had 877 MiB of the 1,088 allowed |
| 9002 | `rot`* | Bits flip in running and stopped sites' tables, in either copy of a boundary log, and in followers' and leaders' ledgers | 264 | 177, 5.0e-15 | held |
| 9003 | `vanish`* | One or both copies of a log are deleted or replaced, or one is cut short. Then all sites lose `state_dir`, and all coordinators are killed. A listed site never connects | 204 | 121, 3.2e-15 | held |
| 9004 | `upgrade`* | From `0783a52b`, a node every 4 s, coordinators first. Then empty disks, and disks from before the upgrade | 231 | 145, 3.0e-12 | held; no job failed for it, and 13 began a new attempt, which the guide allows |
| 9005 | `refusing`* | Writes fail at sites, at the leader, at all coordinators, and during an election | 98 | 66, 3.8e-15 | held |
| 9006 | `clocks`* | Three leaders' clocks jump, by +31 days, +700 days and -10 minutes, and two sites' by up to 400 days. Each restarts with its false clock | 232 | 158, 3.6e-15 | held; jobs' ends were timed by the client |
| 9007 | `quorum --how pause --seconds 140 --analysts 16` | Two coordinators are paused | 201 | 135, 3.7e-15 | held |
| 9008 | `hostile`* `--analysts 8` | 16 scripts that aim at memory, time and planning | 602 | 405, 4.1e-12 | **failed**: one was never answered. Bystanders' short jobs took 0.8 s at the median, and 15 s at worst |
| 9009 | `chaos --approved --analysts 20` | 10, mixed | 109 | 72, 3.4e-15 | **failed**: 17 of 32 scripts could not be approved |
| 9010 | `chaos --coordinators 1 --analysts 20` | 8, mixed | 116 | 86, 3.1e-15 | held |
| 9011 | `flap --analysts 16` | A lender is cut off for 100 s, twice, with a second between | 259 | 168, 3.3e-15 | held |
| 9012 | `masked`* `--analysts 8 --short-rate 1.5 --seconds 60`, later, with the code of `714dd889` | 10, mixed, with masked joins in the load | 103 | 78, 3.3e-15 | held |
| 9013 | `outage --forge --analysts 16` | A partner is cut off for 145 s, and the leader is killed | 251 | 142, 2.7e-14 | held; 12 of 12 doctored records were caught |
| 9014 | `full`* | A real file system under `state_dir` fills: at sites, at the leader, at both followers during an election, and at all coordinators | 143 | 100, 1.1e-14 | held |
| 9015 | `crowd --mix memory --analysts 200 --cols 700 --rows 6000 --seconds 45 --turns 60 --short-rate 2` | None | 338 | 291, 3.9e-15 | held; the fullest site had 964 MiB |
| 9016 | `lone`* `--coordinators 1 --lenders 2` | The only coordinator's disk fills twice, refuses writes, and has a bit of its log flipped | 161 | 111, 4.9e-15 | held |
| 9017 | `chaos --approved --seconds 60`, approving with `--trust-members` | 7, mixed | 107 | 78, 5.3e-15 | held |

## A refusal that a repeated request never gets

In run 9008 one script could not be planned in 60 s. Its client waits 20 s for a reply, and then sends the request again under the same `request_id`. It should have got `LIMIT_EXCEEDED`, and had nothing after 435 s.

`SubmissionsInFlight` makes a repeat wait for the first request, but does not give it the first's refusal. So each repeat plans the script anew, for 60 s, though its caller has gone. Repeats came three times as fast as
they were refused, and the oldest went first. After three minutes the leader had one thread planning and eight waiting. By their timeouts, the command and the Python client would get the refusal after 180 s. That was not run.

The checker ended the wait by revoking that analyst's token for 4 s, after 100 other submissions under the same id had only joined the queue. Its judge has no rule for this, and found nothing else.
Of the other scripts one completed, seven were refused by name, and seven were cancelled after 30 s. The last three were sent by hand.

[1201](1201-a-refusal-that-no-repeat-was-given.md) has the fix. At `714dd889` that script alone was sent every 17 s to a cluster of two sites (seed 9018). The fourth request got `LIMIT_EXCEEDED`, 60 s after the first.

## Scripts that cannot be approved

In run 9009 `approve` refused every logistic descent, and every loop through `tanh` or `cos`. That is [the fix for S5](0605-values-that-other-members-can-move.md), which asks for `--trust-members`, and the checker does not give it.
Those scripts were left out of the load, and nothing else was violated. Run 9017 gives the option.

## Not reached

Workers, archives, stalled disks, changes of policy, a follower that is far behind, and a recount of releases. The plans `sites` and `leaders` were not run, nor were the
reproductions of the single bugs or this repository's own checker.
