# Warming up is most of a short-lived node's work

Component: scan. Status: current.

**Problem.** The tests' total CPU, and no longer their order, kept `.ci/run` over 30 minutes ([1400](1400-one-queue-for-the-tests.md)). A task that only started four sites took over 150 CPU seconds.

**Cause.** Every node runs made-up jobs at its start, so that a first burst meets compiled code. On two busy hyperthreads:

| CPU seconds until idle | Warming up | Not |
|---|---|---|
| A coordinator | 56.6 | 5.5 |
| A site of 60,000 rows | 30.9 | 3.5 |
| `cluster up`, in seconds of wall time | 27.6 | 10.3 |

**Options.**

| | |
|---|---|
| Only the first compiler, for small clusters | vector code is then a hundred times slower, and the tests would not run the code that users run |
| A class-data archive | saves loading, which is in the 5 s and not in the 50. Not tried |
| Share clusters among more tests | couples tests that publish or kill |
| **`LARKSPUR_WARM_UP=off`** | taken, for the tasks that have no deadlines |

The fault scenarios, the pinned suites and the demo still warm up, so their timing is as it was, and the warm-up itself is still run on real nodes.
A cluster that runs thousands of jobs compiles the same code anyway, so the long tasks gain least.
