# What all the fixes cost the burst

Component: benchmark. Status: record.

`bin/larkspur bench --rows 420000`, at `5d4a73b1` and at `451e5723`, three times each in turn, on an AMD EPYC with 32 hyperthreads. No run is left out.
The first pair ran while the host was busy: its cores waited 449 and 156 s in all, against under 20 s later, and the first run's yardstick was not valid.

| | `5d4a73b1` | `451e5723` |
|---|---|---|
| p99 of the 200 jobs, s | 49.8, 36.3, 34.7 | 45.1, 37.5, 36.1 |
| The median wait, s | 31.8, 21.6, 20.3 | 28.4, 22.1, 19.8 |
| The lenders' CPU seconds | 889, 756, 749 | 838, 776, 749 |
| The coordinators' CPU seconds | 405, 287, 264 | 372, 309, 288 |

In both quiet pairs the p99 is 3 to 4% longer, and the coordinators take 8 to 9% more CPU. [An earlier measurement](2803-what-the-fixes-cost-the-burst.md) showed no cost, so that would come of the later fixes. Two pairs do not prove it, and no fix was timed alone.
In all six runs no job failed, all 80 descents ran ahead, and the worst answer was off by 3.6e-11.

These sites admit any script. The burst under approvals, where the rule of parts runs, has still not been timed.

## After the last fixes

The same at `0aec1d52`, with valid yardsticks in all six runs. The host grew quieter from run to run, which favours the second of each pair.

| | `5d4a73b1` | `0aec1d52` |
|---|---|---|
| p99 of the 200 jobs, s | 36.1, 33.3, 30.6 | 34.2, 31.1, 28.9 |
| The median wait, s | 21.8, 18.0, 14.7 | 21.3, 18.4, 15.8 |
| The lenders' CPU seconds | 717, 688, 671 | 719, 639, 589 |
| The coordinators' CPU seconds | 310, 260, 222 | 282, 250, 237 |

No cost shows beyond that drift. No job failed, and the worst answer was again off by 3.6e-11.
