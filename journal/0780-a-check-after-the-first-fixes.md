# A check after the first fixes

Component: testing. Status: record.

An independent checker ran against commit `181a9a18`. Every node was its own process. It recorded all requests, replies,
faults and boundary logs, and then judged that record against the promises, with NumPy on the pooled rows as the oracle.
Each run had three lenders, a partner, 12,000 rows, 80 ms links and, unless it says otherwise, three coordinators. Each
published under load, and ended by killing every node and reading every job again. None was repeated.
Other clusters crowded the same eight cores, so a node took up to a minute to start, and fewer faults fell in a run than usual.

No answer was wrong, and no job, result or log line was lost. One new bug was found.

| Run | Seed | Jobs | Answers compared, worst error | Verdict |
|---|---|---|---|---|
| Mixed faults at all nodes | 7801 | 253 | 163, 3.5e-15 | held; 12 of 12 doctored records were caught |
| A partner away for 145 s, and the leader killed | 7802 | 600 | 343, 3.3e-14 | held |
| Seven leaders killed | 7803 | 269 | 188, 4.0e-15 | held |
| Mixed faults, with a lone coordinator | 7804 | 248 | 176, 3.1e-15 | held |
| Mixed faults at sites that admit only approved scripts | 7807 | 241 | 158, 5.6e-15 | held |
| Disks refuse writes; boundary logs are deleted, replaced and cut short | 7811 | 283 | 189, 6.2e-15 | **failed**: the bug below |
| Coordinators' clocks jump, from -31 to +4,000 days; a listed site never connects; 18 calls of the Python client amid publications | 7812 | 529 | 349, 1.1e-14 | held |
| An upgrade from `0783a52b`, node by node, then old and empty disks | 7813 | 2,126 | 487, 5.0e-12 | **failed**, as documented |
| Twelve hostile scripts beside the load | 7814 | 249 | 172, 5.4e-15 | held; eight were refused by name, and four cancelled after 30 s |
| An upgrade of all nodes at once, with jobs running | 7815 | 85 | 64, 4.9e-12 | **failed**, as documented |

With false clocks, a job's end was timed by the client and not by `ended_at`.

## A leader that steps down lets go of its jobs' versions

A leader whose disk refused writes ended its term and lived on. `Dispatcher.stop` interrupted its jobs, and each sent `Close` to
its sites from `RoundTrips.close`, under a term that they still obeyed. A lender that had published meanwhile deleted the pinned
version. So 20 jobs began again under the next leader, where they should have carried on. Their answers were right.
`0783a52b` has the same code, but was not run with this fault. Another lender had restarted and lost the version too, which may be H8.

## The upgrades

The protocol's version changed, and the checker knows nothing of upgrades. In run 7813 the first coordinator did not rejoin until the
second was upgraded, and 1,260 jobs failed with `SITE_UNREACHABLE`, the first 153 s after that second restart, while they waited for sites that
were slow to follow. In run 7815 ten running jobs began a new attempt. `docs/operations.md` describes the failures and the new attempts.

## Not reached

For want of time: the loss of a quorum by cutting or pausing, a flapping site, the crowd that tests memory, and the run with 17 sites
and 200 analysts. Not tried: masked joins, workers, flipped bits, full or stalled disks, archives, a follower that is far behind, and a recount of releases.

## A second pass

Another reader ran the same checker after that bug [was fixed](0790-a-leader-that-steps-down-freed-versions.md). The tree also had [the attempt at ranges](0557-jumps-that-every-run-passed-by-luck.md#the-first-attempt), and lacked the fixes from `0810` to `0835`. All six runs held.

| Run | Seed | Answers compared, worst error |
|---|---|---|
| Two coordinators cut off for 90 s | 7821 | 187, 1.1e-14 |
| A site that comes and goes | 7822 | 302, 7.5e-14 |
| The run that had failed, unchanged | 7811 | 173, 6.9e-15 |
| 200 analysts on 700 columns. The fullest site had 1,042 MiB of the 1,088 allowed | 7823 | 248, 4.8e-15 |
| Mixed faults, 8 sites and 60 analysts | 7824 | 201, 7.2e-15 |
| Mixed faults, 17 sites and 200 analysts | 7825 | 335, 3.8e-14 |

At `41ebc8e4`, which has all the fixes, one more run of mixed faults held (seed 7831, 191 answers), and so did a crowd of 200 analysts (551 answers, 1,034 MiB).
