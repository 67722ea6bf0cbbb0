# Less compiling saves the tests little

Component: testing. Status: record.

A whole `.ci/run` takes 41 minutes and 68,000 CPU seconds, against an aim of 25 minutes. Much of that is the nodes' compilers, so one task, `tools/binning`, was run once with less of them, on a busy machine.

| | Seconds | CPU seconds |
|---|---|---|
| As it is | 52 | 211 |
| Sites optimize only the kernels, and the coordinator nothing | 63 | 169 |

A fifth of the CPU is not enough, the task took longer, and the tests would no longer run the code that users do. It was not kept. Sites in one process remain the way to try.
