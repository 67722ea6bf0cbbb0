# Predicted loops at scale, and a stall

Component: workers. Status: current.

**Problem.** The burst had run at 21 million rows with only 30 iterations, eight workers reached 60% efficiency (`0171`), and the full size was projected at 48 hours. All of that
had to be measured again with predicted loops. `docs/scale.md` has the setting and the results. The seed was 7. The *earlier build* below is `c74c1df6` without its cap on pacing shared tables, and
a few unrelated commits. The 17 sites ran it throughout.

## A stall

Each of the eight machines was timed as the only worker, with a gateway and a coordinator together on a further machine of 4 cores and 16 GiB, and so without the WAN. Seven of the eight bursts stood
nearly still for minutes. A thread dump showed 190 jobs waiting for memory at the coordinator, and one waiting for a core.

Its heap of 4 GB gives the jobs 1.5 GB. When that is full, one job may overdraw, and frees memory by ending. But predictions that waited for memory kept their turns on the cores. So that one job
waited out its 30 s for a turn after every round trip. A prediction now gives up its turn before it waits for memory (`43d969b5`).

| Seconds on one worker | A | B | C | D | E | F | G | H |
|---|---|---|---|---|---|---|---|---|
| Freshly started, the earlier build | 321 | 817 | 599 | 810 | 780 | 611 | 512 | stopped after 10 min |
| Freshly started, `43d969b5` | 319 | 395 | 331 | 336 | 326 | 463 | 293 | 413 |
| its passes | 65 | 147 | 77 | 79 | 85 | 126 | 88 | 132 |
| Then with X'X built | 250 | 213 | 236 | 241 | 224 | stopped | 225 | 255 |

**Jobs still go one at a time while the memory is full.** That is the likely cause of the extra passes of B, F and H. They are left out of the mean for a fresh start, since they would raise the efficiency
from 72% to 79%. The first burst with the slow disk met the same stall, with the earlier build, and was stopped after 10 minutes. It was run again with coordinators of `43d969b5` and 10 GB of heap. Admitting only as many predictions
as the memory holds would remove the cause, and was not built.

## Eight workers

| | Freshly started | Passes | With X'X built | Passes |
|---|---|---|---|---|
| The earlier build | 66.9 s | 60 | 46.4 s | 66 |
| `43d969b5` | 55.6 s | 63 | 43.6 s | 56 |

The two were 40 minutes apart, and little in the scan changed between them, so the difference is probably the machines'. One worker now makes as many passes as eight, so passes no longer explain the extra work. No worker was profiled, so
that it lies in setting up consumers and sending sums is an inference. The coordinator's eight cores were 38% busy.

## Passes at the slowest site

With the disk as it came, the largest lender made 83 passes, and the other 13 made 213 on average. A site that holds the others up has no absent jobs, so it does not pace itself (`0240`), and its short steps get
passes of their own. With the slow disk it made 37, since a site that finds reading dear puts more steps in one class. That is still three times a job's round trips. The 481 GB that it read take
1,283 s at the cap, and the burst took 1,320, so every pass saved there is time saved. The old projection gave CG and PCA 40 minutes, on the guess that the cores were their limit. By this run they take 2.2 hours.
