# What the gate, the log and the twin cost

Component: benchmark. Status: current.

**Problem.** The gate and the log may cost the burst 10%, and the accuracy check 25%. We had only shares of profiles
(`0017`, `0024`, `0053`), which miss waiting and extra laps.

**How.** None of them has a switch, since a switch that turns off the gate is a hole. So two patches in
`verification/benchmark/cuts` take them out of a copy of the checkout.
- `gate-and-log` drops the weights' variety and ranking, the search for unequal pairs, the columns' ranges, the batches'
  masses, the certificates, all exact recounts, and a table's audit lap. The log describes, hashes and writes nothing.
  It leaves the filters' counts, the columns' profiles that pivots need, and the zeros and mass that are measured in one
  loop with the weights' sum. So it understates the cost a little.
- `twin` starts no twin. The careful sums and the proofs of bounds stay. It applies to `37d8825`, and has not been made again.

**Measured** at `37d8825`, on a quiet 32-core AMD EPYC, in the order whole, gate, twin, gate, twin, whole, twin, whole, gate.

    patch -p1 < verification/benchmark/cuts/gate-and-log.patch
    bin/larkspur bench --rows 1050000 --iterations 60 --data FOLDER --skip-pooled

| | Whole | No gate or log | No twin |
|---|---|---|---|
| p99 wait, s | 43.0, 38.1, 40.7 | 37.9, 37.3, 36.8 | 37.6, 36.0, 36.8 |
| Whole over this, by medians | | **1.09** | **1.11** |
| The same, run by run | | 1.13, 1.02, 1.11 | 1.14, 1.06, 1.11 |
| p99 of CG and PCA, s | 15.4, 12.5, 14.3 | 11.8, 12.3, 11.6 | 12.1, 12.3, 12.2 |
| Lenders' CPU, s | 1,029, 925, 989 | 905, 902, 902 | 934, 879, 916 |
| Coordinators' CPU, s | 70, 66, 69 | 69, 71, 69 | 49, 49, 49 |

No job failed and no answer was wrong in any run.

**What it shows.** The twin is well inside its 25%. The gate and the log are inside 10% by the medians, but the whole
system's own runs differ by 13%, so three runs do not settle it. About two thirds of either cost is paid before the last CG
or PCA job ends. A burst of 300 iterations should therefore pay a smaller share. That was not timed.

**Unexplained.** Only the uncut system varies much. The two cuts agree with themselves within 5%.
