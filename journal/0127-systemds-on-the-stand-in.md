# SystemDS on the stand-in

Component: benchmark. Status: record.

**Problem.** The target is 20 times the jobs an hour of federated SystemDS 3.3.0, at its best setting.

**Measured** with `python3 -m verification.peer --jobs 20`: 2.1 million rows, 80 ms and 1 Gbps, on a quiet 32-core AMD EPYC.
One run each. The scripts are tuned by hand for it, and its data is in memory before the clock starts (`0001`).

| Scripts | Iterations | Answers | Longest CG, PCA, logistic | Jobs an hour |
|---|---|---|---|---|
| `gathering` | 20 | 20 right | 100, 50, 118 s | 609 |
| `resident` | 20 | 20 right | 95, 41, 113 s | 635 |
| `gathering` | 300 | not seen | one logistic job finished in 584 s | **at most 123** |

**What went wrong.** The last command also had to convert the data and compute NumPy's answers. It was stopped after 890 s,
before it printed. What survives is SystemDS's own time for one job, in that job's log. The burst took at least that long,
which bounds its rate.

**What it shows.** Larkspur needs 2,470 jobs an hour to be 20 times that bound. It did 5,073 at `32c8f23`, but on a Xeon.

**What it does not show.** That this is SystemDS's best. The whole command kept about half of the cores busy, so a larger
burst may do better. Not run: 40 jobs, `resident` at 300 iterations, lineage reuse and a native BLAS.

**Since then** `0173` searched its settings, and replaces these figures.
