# What the fixes cost the burst

Component: benchmark. Status: record.

`bin/larkspur bench --rows 420000`, at `5d4a73b1` and at `6d5a4bdb`, three times each in turn, on an otherwise idle AMD EPYC with 32 hyperthreads. No run is left out.

| | `5d4a73b1` | `6d5a4bdb` |
|---|---|---|
| p99 of the 200 jobs, s | 38.4, 31.3, 33.3 | 35.7, 31.0, 32.1 |
| The median wait, s | 24.3, 16.2, 19.2 | 20.9, 16.7, 19.8 |
| The lenders' CPU seconds | 735, 678, 685 | 741, 649, 663 |
| The coordinators' CPU seconds | 332, 239, 267 | 295, 253, 262 |
| MB sent to the sites | 401, 404, 402 | 403, 410, 409 |

The fixes cost nothing that three runs can show: each figure's ranges overlap. In all six runs no job failed, all 80 descents ran ahead, and the worst answer was off by 3.6e-11.

These sites admit any script, so the [rule of parts](2450-every-sum-is-judged-in-each-part.md) does not run. Its cost, under approvals, has not been timed.
