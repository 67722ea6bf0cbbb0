# A second final check

Component: testing. Status: record.

**Problem.** The check of [0310](0310-the-final-check.md) was not repeated after the last fixes, and it left some claims untested. Another reader who had written
none of the code went through that list, and then ran everything on one commit.

## Claims that had no check

| Claim | Check | What it found |
|---|---|---|
| The sizes in `limits.md`, and that an error says which was passed | `test_limits.py`: 18 sizes, each at the limit and one beyond | Every number was right. Seven messages gave none, and a chain of operators was called nesting |
| A site's lost `mark_dir` | the scenario `replaced`; `test_deployment.py` | **The site went back to its first data.** See below |
| Renewing a certificate; adding and removing a site | `test_deployment.py` | nothing |
| A log line about a job starts with its id | `test_api.py`, for a job that completes | nothing. By reading, one line of a worker's did not |
| Power loss, one-way partitions and full disks, on recent code | `benchmarks.deployed.trial`, on 13 machines | no violation: [the run](1403-runs-on-separate-machines.md#faults) |
| A site that is silent one way for 150 s fails its jobs in time | the same, in each direction | after 125.8 to 126.3 s |

Still unreached by any test: 200,000 aggregates, 60 s of planning, the limits on one round trip and on a masked product, and those on open requests.

In that run a leader that had lost its majority went on calling itself the leader until the fault was lifted, 20 or 25 s later. It acknowledged nothing. With both its peers'
disks full it still heard every site, so its `/health` answered 200. Ratis counts its followers only when it has had no write for 3.5 s. So a leader whose messages arrived, but which
heard no reply, could have kept the others from electing for as long as clients retried. A leader now ends its term after 7 s without a majority, which stops the writes.
`FailoverTest` cuts one off while jobs keep coming: without this it still led after a minute.

## A lost mark folder lost every publication

The list of a site's versions is in `mark_dir`, so that it outlives the state disk. A site with no list took itself for new, and imported `source_dir`, which names its *first* export. In the
scenario's first run 17 jobs then completed on data that had been replaced. Each reported that version, but nobody had reason to look.

| Option | |
|---|---|
| A second copy of the list on the state disk | no help when the machine is replaced, and the published source files go with `mark_dir` too. Not built |
| Take the newest version from the boundary log | the log names only versions that a job has used. Not built |
| **Refuse to start when the log has lines and the list is gone** | **chosen.** The operator names the data and confirms. That also shows that rule 7's history and the record of masked ranges start again |

The scenario now does what `operations.md` asks of the operator. It excuses `VERSION_UNAVAILABLE` only for a job that had pinned an older version at the replaced site, which nothing could
bring back. That excuse was added after the failed run, by the scenario's author.

At size `full` the scenario then failed `fifty-rows`, on 845 lines of one cell that claimed no rows. The checker allows that to a descent's count of zero, which it knows by its hash. But a step's first line also
covers the stamp, and in these steps, of jobs that were about to fail, the count came first. The checker now works out that hash too, and all 845 lines have it. No other value can.

## The `freed` check

0310 corrected its own check of stored replies, to excuse the files that a snapshot names. The reason is sound: a snapshot needs those of the jobs that were running when it was taken. But the excuse
also covered files named for jobs that had ended, which is the very leak that the check is for. It now covers running jobs only, and `test_checker.py` shows that it can fail.

## The fuzzer's timeout

The script was `while (sum(X %*% w) > 1) w = w`. The rehearsal guesses that such a loop ends, and the run answers the sum from memory, so it makes no round trip. Only the limit of 50 million operations
stopped it, and these are the slowest operations. The fuzzer's instrumentation stretched that past its 60 s. I timed other endless loops too, in CPU seconds on a busy machine:

| Endless loop over | Before | After | Change |
|---|---|---|---|
| nothing | 2.2 | | |
| that sum | 12.9 | 3.5 | a million uses of aggregates end a job, asked or remembered |
| a sum under 60 filters | 81 | 12.5 | the same |
| `rand`, normal | over 179 | 48 | a draw is charged |
| `append` to a list of 5,000 | over 200 | not timed | an item is charged |
| `svd`; comparing strings of 500,000 characters; `%%` across 600 powers of ten | 80; 135; over 129 | | none |

A loop of arithmetic may still take its documented minute, which is the fuzzer's whole timeout, so the fuzzer can report one again.

A run of 420 s then found that a pooled run which outgrows the heap ended in a stack trace. It now gives `LIMIT_EXCEEDED`.
