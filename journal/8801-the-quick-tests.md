# The quick tests

Component: testing. Status: current.

**Problem.** `bin/test` with no name ran the suites `java`, `core` and `accuracy`. By their recorded times those need over three hours on two cores, and the aim is 15 minutes.

| Option | |
|---|---|
| Run the corpora on sites in one process | Still the way to shorten CI, but the Java tests alone take 6,200 CPU seconds, so it would not be enough here |
| A list of quick tasks | It would go stale, and a new test would be in nobody's run |
| **Every Java task that was recorded at under 60 CPU seconds, and one small cluster** | Chosen. A task that has not been timed counts as quick |

From a fresh clone, with Maven's downloads at hand, it took **9 min 39 s** on two hyperthreads of a busy machine: 1,798 tests, and 956 CPU seconds with the build.

**What it leaves out** is most of what finds bugs: the accuracy check's tests, the store's, the policy's and the ledger's. It shows that a checkout builds and works, and is no test of a change.
`.ci/run` names every suite, so it drops nothing, and is no faster.
