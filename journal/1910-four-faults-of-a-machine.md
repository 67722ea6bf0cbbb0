# Four faults of a machine

Component: testing. Status: current.

**Problem.** The promise checker killed, paused and cut off nodes, and changed their disks. Clocks that jump, stalled disks, vanished logs and a link that is down between two sites
had each caused a bug before, but had tests only without the checker's load. [1911](1911-runs-of-the-promise-checks.md) has the runs.

## How each is made

The product got no hook. Only the first option of each row was built.

| Fault | Chosen | Not chosen |
|---|---|---|
| Clock | libfaketime for the whole cluster, with a relative file name, so that each node reads its own offset. The saboteur waits until it sees the jump, in a reply's date or in a log line | Restarting each node under it: a site's earlier death excuses later jobs from `resumes` |
| Stalled disk | `strace` holds one process's syncs, positioned reads and writes, renames and deletions | A preloaded library needs C and a compiler. Freezing a file system needs a disk for each node. Holding `open` too would stop the JVM's own reads of `/proc` |
| Vanished logs | Deletion under a running node, which is then killed. One coordinator also returns without its Raft log while the only other that knows some results is dead | Deleting a node's output: it is moved, so that the search for `OutOfMemoryError` still reads it |
| One link | The relay of `joined/test_links.py`, now in the harness | A new verb of `cluster`. The relay resets connections, so a link that swallows packets silently is not tried |

The checks learned three things. A clock excuses nothing. A broken link excuses only joins of that pair. No job may be accepted while two of three coordinators' syncs hang, which a kill
cannot show, because the page cache survives it. A site's stall counts from 5 s after it begins, as `docs/limits.md` says. That was set before the first run.

CI runs none of the seven scenarios. They take 3 to 8 minutes, and a run or two do not show that one never fails by chance. It runs the new checks on made-up records.

## What they found

In `clocks-in-an-outage`, 111 jobs failed just after 130 s, which breaks promise 5. A leader writes each site's silence into the ledger every 4 s, with the time of day.
The next leader added the time since then, by its own wall clock. If that was behind, it added nothing, and so lost those seconds and the election.

| Option | Verdict |
|---|---|
| Treat a negative age as unknown, and trust the new leader's own count | Jobs fail early if only that coordinator could not hear the site. A lag of a few seconds gives no negative age |
| Followers poll the record at each tick | The hub would wait for the ledger's lock, and so for a stalled disk |
| The ledger notes on the monotonic clock when it applied each value | Chosen. That is a true lower bound on the age, and with right clocks it changes nothing |

A coordinator that has restarted since the record was written has only the wall clock. `docs/limitations.md` says so.

**A wrong guess.** The saboteur took any node with an open fault for harmed. With all three clocks moved it asked nobody who led, and the first run of `clock-jumps` failed while jobs completed.
