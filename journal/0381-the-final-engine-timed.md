# The final engine, timed

Component: benchmark. Status: record.

**Problem.** The published times (`0273`) were older than the changes to scheduling (`0380`) and many mends of the accuracy check. The unshared mix's passes had
risen on 8 cores, and nobody had timed it on 32 since.

**Method.** The benchmark of `bin/larkspur bench` on the stand-in, with new seeds, on virtual machines with 32 hyperthreads of an AMD EPYC (AVX2). Each table is one machine,
each row a fresh cluster, and both commits read the same files. Runs are listed in the order taken, and none is left out. The reference answers came from
one masked stack in NumPy, as in `0273`, so there is no ratio to the pooled batch.

No job failed, none was off by more than 3.1e-11, and every boundary log passed its audit. The new engine predicted all 80 descents in every run.
Its sites run five steps of niceness further below the coordinators than those of `da25af2` (`0380`).

## The burst, seed 8102

| Commit | Case | p99, s | of CG and PCA | Passes | CPU: lenders, coordinators, s | Lone descent, s | Its round trips |
|---|---|---|---|---|---|---|---|
| `da25af2` | plain | 247.7 | 25.6 | 605 | 6,648, 173 | 49.49 | 303 |
| `6f30a8a8` | plain | 80.8 | 31.0 | 50 | 2,082, 317 | 4.20 | 11 |
| | leader killed, none for 4.1 s | 85.5 | 31.8 | 62 | 2,053, 444 | | |
| | cleaned | 119.0 | 92.0 | 49 | 3,282, 310 | | |
| `da25af2` | plain | 238.8 | 20.2 | 607 | 6,471, 160 | 50.51 | 303 |
| `6f30a8a8` | plain | 82.5 | 31.5 | 49 | 2,072, 324 | 4.29 | 12 |
| | leader killed, none for 5.4 s | 74.1 | 24.2 | 71 | 1,776, 373 | | |
| | cleaned | 114.9 | 89.5 | 51 | 3,181, 290 | | |
| `da25af2` | plain | 228.7 | 20.3 | 607 | 6,110, 152 | 50.38 | 303 |
| `6f30a8a8` | plain | 81.9 | 32.1 | 50 | 2,157, 323 | 4.35 | 11 |
| | leader killed, none for 5.1 s | 102.4 | 33.4 | 76 | 2,515, 513 | | |

There was no time for a third run of the cleaned mix. The host was busy: in each commit's turn the processors waited 54 to 297 s for it, or 0.5 to 1.9% of their time.
The lone descent is the first of `benchmarks.latency`, run 5 s after the burst on the same cluster. It took 42 to 45 evaluations. In the burst a descent took 7 passes and 74 or 75.

## The unshared mix, seed 8101

`2d7d5324` is a little older. It lacks the last mends of the accuracy check, and has the same scheduling.

| Commit | p99, s | of CG and PCA | Passes | CPU: lenders, coordinators, s | Waited for the host, s |
|---|---|---|---|---|---|
| `da25af2` | 267.9 | 82.3 | 603 | 7,667, 186 | 162 |
| `2d7d5324` | 123.3 | 87.7 | 98 | 3,325, 311 | 151 |
| `da25af2` | 244.3 | 70.9 | 604 | 7,108, 164 | 11 |
| `2d7d5324` | 114.3 | 78.5 | 108 | 3,151, 296 | 13 |
| `da25af2` | 239.8 | 70.0 | 603 | 6,932, 158 | 22 |
| `2d7d5324` | 118.2 | 81.9 | 100 | 3,260, 306 | 27 |

## What it shows

- **The burst is at 0.34, against a target of 0.35, but that is no proof of a gain since `0273`.** Its pairs are 0.33, 0.35 and 0.36. Both commits were slower than they were there:
  `da25af2` took 239 s for 174, and the new engine 82 for 70. The seed and the machine both differ, and these runs cannot tell them apart. With the seed of `0273` the target may still be missed.
- **CG and PCA wait 1.55 times as long,** with pairs of 1.21, 1.56 and 1.58. `0380` guessed 1.27 from runs on different seeds and machines, and that was too hopeful.
  The profile was not repeated. By that of `0380`, their X'X competes for full cores with the first passes of 80 predictions, and then their own steps with the predictions at the leader.
- **The unshared mix is at 0.48,** with pairs of 0.46, 0.47 and 0.49. Its passes hardly rose: 100, from 95.
- **A killed leader costs little in the median, and varies much.** The pairs are 1.06, 0.90 and 1.25, and the last is within its limit by 1 s. Killing a leader cannot save
  time, so the 0.90 shows how much the machine's speed varied.
