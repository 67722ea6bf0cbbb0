# The twin of a loop that scans runs at the smallest sites

Component: accuracy. Status: superseded by [0210](0210-no-sample-of-sites.md).

*Superseded by [0210](0210-no-sample-of-sites.md): the perturbed run is evaluated at every site.*

**Problem.** `0003` chose to measure each job's sensitivity with a twin. For a loop that scans, the twin doubles the
arithmetic, and the burst is bound by arithmetic. The aim is under 25%.

**The twin** is the whole script, run again with every inexact sum disturbed by up to two units in its last place. It takes
its own branches, and shares round trips with the script. A result is returned if 30 times the twin's drift is within the
tolerance. A plan of at most 20 passes gets two twins, and a longer one gets one. Counts and extremes are not disturbed.

**Options for a loop that scans.**
- *The full twin* (`a23dffc`): its fragment goes to every site.
- *A sample of blocks at each site.* The difference between twin and script would then be an aggregate over the sampled
  rows, which the gate would have to judge, and rare categories would fail it. Not built.
- *The difference in single precision.* It would save half at best, and needs a second set of kernels. Not built.
- *A sample of sites.* **Chosen.** The twin's aggregate is the script's, plus the difference at the smallest sites, scaled
  up. They hold 5% of the stand-in's rows. Its fragments are ordinary ones, so sites know nothing of it.

Lenders differ, so the sample is used only while both of these hold, and the full twin takes over otherwise:
- The twin's broadcast values are within 1e-12 of the script's. That is 30 times closer than a refusal.
- Between the last two iterations, the script's own aggregate moved at the sample, scaled up, at least 0.6 times as far as
  it did overall. `DriverTest` has a loop that is chaotic at one large lender only, and it is refused.

**What it could miss:** a mode that only the large lenders have, which grows from 1e-16 to 1e-9 without ever moving the
script's own aggregate more than the others do. It did miss one; `0098` has the scripts and the repair.

**Measured** on a quiet machine (32 cores, AMD EPYC), three runs of each in turn. This is a reduced burst, not the stand-in:
`bin/larkspur bench --rows 1050000 --iterations 60`. Its pooled batch took 41.6 s. Every answer was right in all six runs.

| | full twin (`a23dffc`) | sampled (`7bf1894`) | medians, sampled over full |
|---|---|---|---|
| p99 wait, s | 65.7, 54.5, 59.8 | 47.0, 47.3, 45.3 | 0.79 |
| p99 over the pooled batch | 1.58, 1.31, 1.44 | 1.13, 1.14, 1.09 | |
| lenders' CPU, s | 1694, 1363, 1534 | 1121, 1124, 1068 | 0.73 |
| coordinators' CPU, s | 158, 156, 156 | 151, 164, 169 | 1.05 |
| MB from the sites | 536, 537, 536 | 399, 400, 400 | 0.74 |
| MB to the sites | 414, 414, 414 | 267, 267, 267 | 0.65 |
| GB read at the sites | 527, 551, 530 | 619, 597, 696 | 1.17 |

The sweep of `0050` ran with sampling on. `0100` repeats it with the full twin. The check's whole cost was estimated at
5% more products, three full iterations at the start, and the central work thrice. `0126` measures it: 11% of the p99.

**A failed check is not yet a refusal.** If X'X or a fused product had changed the order of operations, the script runs
once more as written. An unstable job therefore takes longer to be refused than a stable one takes to complete.

**Wrong guesses.**
- *That disturbing the sums was enough.* Where an output is one cancelling difference, the twin often landed on the very
  same double, and 23 of 300 such results were returned wrong (`0050`). And tables of whole numbers have no rounding to
  disturb, so digits lost between their coefficients went unseen (`0079`). Both places are now disturbed too.
- *That noise could come from a generator.* A sum that is taken twice then differs from itself, and X'X is not symmetric.
  The noise is now a hash of the value.
