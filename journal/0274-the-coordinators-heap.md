# The coordinator's heap under predicted loops

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**Problem.** In a fault run, three coordinators that had each led a burst held 7 to 8 GB apiece, and ran a 32 GB machine out of memory.
We suspected a leak.

There was none: 1.2 GB was live in the middle of 80 predictions, and 60 MB afterwards. Each pass makes a whole new path, which lives for about
a second. The young space was capped at 384 MB, which had suited stepped loops, so every path was promoted. The collector met that by growing the heap
to its limit, and its pauses took 30% of the time.

The burst's 80 logistic jobs at once, on 210,000 rows. Each is one run on a busy machine, so only the large differences mean anything.

| Heap | Young space | Further settings | Pauses | Peak memory |
|---|---|---|---|---|
| 16 GB | 384 MB | | 7.3 s | 14.3 GB |
| 16 GB | 2 GB | | 2.4 s | 16.0 GB |
| 16 GB | 2 GB | grow only if collecting takes 20% of the time | 5.2 s | 8.5 GB |
| 8 GB | 1 GB | collect the old space from 25% full | 5.2 s | 8.4 GB |
| **8 GB** | **1 GB** | **that, and grow only at 25% of the time** | **5.0 s** | **5.4 GB** |

The last was chosen, with the young space at an eighth of the heap. With a collection every ten idle seconds, the process was down to 3.1 GB after 45 s. The
second row pauses least, but running out of memory is the worse failure. Allocating less is the real cure, and was not tried.
