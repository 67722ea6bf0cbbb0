# Convoys that ended together

Component: scan. Status: superseded by [0240](0240-passes-that-pace-themselves.md).

*Superseded by [0240](0240-passes-that-pace-themselves.md): each site paces its own passes, and there are no convoys.*

**Problem.** With all 32 of the Xeon's processors, 16% of the cores idled in the burst's steady state (`0082`). The boundary logs
showed why. The two convoys left 190 ms apart, but their last answers came within 60 ms of each other. Then both were on the WAN at once.

The figures are for the burst's 80 logistic jobs on the stand-in, in windows of 5 or 6 s on one running cluster. Settings were switched
by a patch that was not committed. Other tenants moved the lenders' processor time for an iteration between 9.2 and 11.9 s, so the
share of busy cores says more than the time does.

**The cause.** A convoy followed the other by half of its *own* round trip. That is the wrong way round. The light convoy has the short
trip, so it came close behind the heavy one, took cores from its last sites, and made it later still.

| A convoy follows the other by | Iteration, ms | Busy |
|---|---|---|
| half of its own round trip | 459, 467, 462, 361 | 0.82, 0.82, 0.81, 0.85 |
| 0.3 of it | 409 | 0.77 |
| 0.6 of it | 377 | 0.87 |
| 0.6 of the other's stay at the sites | 413, 376 | 0.89, 0.83 |
| **0.75 of the other's stay** | 402, 363, 366 | 0.88, 0.90, 0.90 |
| 0.9 of the other's stay | 423, 362 | 0.84, 0.89 |
| a fixed 170 or 190 ms | 349, 378 | 0.90, 0.84 |
| one convoy only | 432, 434, 380, 403 | 0.74, 0.74, 0.72, 0.73 |

**Decision.** Three quarters of the other's stay, which is its round trip less the WAN. Crowding lengthens a stay, and so widens the
distance: the rule corrects itself. A fixed distance did as well, but only fits one size of data.

**Wrong guesses.** None of these changed the busy share by more than the windows differ:
- the lowest scheduling class, or a higher niceness, for the scan's threads;
- twice the threads, or at least four or six for a small site;
- flatter weights among the sites, reversed weights, or a higher one for the coordinators;
- convoys of equal numbers.

**What is left.** With `0136` a lap takes about 145 ms, and a convoy is away for 130 to 185. So any late site opens a gap again, and
12 to 15% of the cores still idle. The kernel shares the cores among the sites, and cannot know that one convoy should go first. A third
convoy would fill the gaps, and read the data once more, which costs about as much. On separate machines the sites do not compete.
