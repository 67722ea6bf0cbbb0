# The ledger with two million jobs

Component: ledger. Status: record.

Measured with the parts of `verification/benchmarks/ledger.py`. Three coordinators with 1 GiB of heap each, one site and the Python clients shared four cores, and one disk
that other work used too. Eight clients ran `print(1)` in a loop. The full database had 4.2 GB. A standstill is the longest time in which no client's job ended.

| | Empty | 2 million ended jobs |
|---|---|---|
| Jobs a second, in the first 54 s after a start | 166 | 165 |
| The same, in three runs of 10 s after that | 203, 220, 233 | 199, 206, 194 |
| Longest standstill | 0.12 s | 0.20 s |
| The leader's live heap, in an earlier run | 45 MiB | 35 MiB |
| Accepting 1,000 jobs at once: the first time, and the second | 7.2 s, 4.5 s | 7.3 s, 4.9 s |

The full ledger ran at 91% of the empty one's rate, while its background check was running. The two were timed once each, one after the other, and the rate was
still rising as the JIT worked, so that figure is within the noise of 90%. The first burst of submissions misses 5 s; the cause was not profiled.

Before the background check was made gentle ([1545](1545-the-ledger-in-a-database.md)), and not repeated since:

| | |
|---|---|
| An emptied follower catches up under that load | 540 s, at 113 jobs a second. Most of that was the leader's making and checking its copy |
| Longest standstill meanwhile | **2.5 s** |
| Restoring three coordinators at once | 203 s, and they served 14 s later |

The standstill misses the aim of half a second. The likeliest cause was one sync of the 4 GB copy, on the disk that all three logs shared. That sync was needless and is gone, but
the guess is untested. Deleting the copy, and emptying the write-ahead log after the long read, are the other suspects.
