# One queue for the tests

Component: testing. Status: current.

Replaces the stages and groups of [0390](0390-suites-side-by-side.md).

**Problem.** `.ci/run` took 49 to 75 minutes on 32 cores. It was six stages in a row, each as long as its slowest group, and Maven
tested the modules in a chain. No times were kept, so nobody knew the total. Thirty minutes on 32 cores is 57,600 CPU seconds.

## What the tests cost

Measured through the new queue on 8 cores of a machine whose other cores were busy. **The whole had not been run when this was written.**

| Task | Seconds | CPU seconds |
|---|---|---|
| Compiling everything, with the tests and Spark | 22 | 94 |
| Spotless and Error Prone | 92 | 311 |
| All 2,735 Java tests, in 56 JVMs | the longest 292, since split | 2,570 |
| The sweep, 120 of its 583 jobs | 413 | 733 |
| 200 of the 2,000 random scripts | 185 | 639 |
| 600 of the fuzzer's 4,000 scripts | 182 | 477 |
| `test_long_loops.py` | 447 | 1,411 |
| The scenario `crowd`, on 4 cores | 450 | 1,593 |
| The scenario `site-paused`, on 4 cores | 262 | 724 |
| The demo | 258 | 890 |

Two guesses were wrong. Java, which had the machine to itself for 8 to 14 minutes, is a twentieth of the budget. And a cluster is not
cheap: a task that does little but start four sites takes over 150 CPU seconds. So cutting a suite finer is not free.

A simulation of the queue, with these figures and a guess for each task that had not run, gave 39 minutes on 32 cores. The guesses err on
the long side, but 30 minutes is not shown. What limits it is the total, and no longer the order. The largest parts are the fault
scenarios, the accuracy suite, and the start of each cluster.

## The choices

**Longest first, in strict order.** If smaller tasks could pass one that does not fit, a scenario that wants four cores would
wait until the end. Strict order leaves a few cores unclaimed at times, but the running tasks can use them.

**Two kinds of task.** A test with elections or deadlines is pinned to cores of its own, since in [0125](0125-lanes-for-the-tests.md)
such tests failed beside clusters. All others share what is left, and their threads are moved as that changes.

| Option | Why not |
|---|---|
| Pin every task | Most use 1.5 to 3.5 cores, in bursts. Whole cores for each would idle much of the machine |
| Control groups | They need root, and a writable hierarchy that containers often lack |
| `nice` | Each node is a session of its own, and the kernel shares cores among sessions first |
| `pytest-xdist` | It knows neither Java nor the scenarios, nor what a test needs |

**A task adopts its orphans.** Nodes detach, so `time` would miss nearly all of a cluster's CPU. The process that runs a task is a
subreaper: it is charged for every descendant, and ends those that are left.

**JUnit's launcher, not Surefire.** One run of Maven compiles and writes each class path. A small package then takes 2 s. The flags
are properties of the pom, so `mvn test` uses the same. The launcher needs `-ea`, which Surefire adds unasked. Error Prone compiles
again into a folder of its own, beside the tests: in front of them it would hold up the whole machine for another 70 s.

**Nothing falls between tasks.** Tasks are made from a listing of the tests, and a task fails if one of its tests reports no result.
At first a file that could not be imported held up its whole suite. Now it fails alone.

**Sizes are recorded, not only stated.** There are over 130 tasks, and a table by hand would go stale. A task that shares cores is
admitted by what it last used. That figure shrinks under contention, so refreshing it many times over may crowd the machine.

**No tallies across shards.** The plan was to shard the seeded tests and add up their shares. By the figures above, each such test
should take under 15 minutes at full size, so it fits if it starts first, and each further shard would pay for another cluster. The sweep
was the exception, since it waits on a few long jobs with under two cores busy. Its forced plans assert no shares, and became two
more tasks. They now meet sites with cold caches. If the budget falls to 20 minutes, the sharding is needed.
