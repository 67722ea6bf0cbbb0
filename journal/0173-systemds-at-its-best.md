# SystemDS at its best setting

Component: benchmark. Status: record.

**Problem.** The target is 20 times the jobs an hour of federated SystemDS 3.3.0 at its best setting. `0127` had one
cut-short run, and no search.

**Where.** Virtual machines with 8 AMD EPYC cores (AVX-512) and 32 GB, called A to F. Each held all 14 workers and the link
shaper, at 80 ms and 1 Gbps. They differ by up to a quarter, so compare only within a machine. Every figure is one run, with seed 1.

**Half the stand-in.** At 2.1 million rows SystemDS ran out of memory, or stalled, in every try on 32 GB. So both systems ran on 1.05 million.

**What SystemDS is given.** Scripts rewritten by hand for it (`peer/tuned.py`). Its data in memory and its heaps touched before
the clock starts. No TLS, gate, log or accuracy check, and no charge for opening a connection. Its logistic jobs may pull every
loan's score to the coordinator, which Larkspur would refuse. Each job is still its own script: nobody stacks them by hand.

## The result

SystemDS ran a burst of 20 jobs with 300 iterations, and Larkspur (`bc706d7`) its burst of 200, one after the other. Every answer of both was right.

| Machine | Rows | SystemDS's setting | Its burst | Its cores | Its jobs an hour | Larkspur's | **Ratio** | Ratio, were its cores full |
|---|---|---|---|---|---|---|---|---|
| F | 1.05 million | **OpenBLAS, 1 thread**, 4 logistic jobs at once | 588 s | 64% busy | 122 | 2,499 | **20.4** | 13 |
| E | 1.05 million | no BLAS, 8 threads, 4 at once | 629 s | 65% | 115 | 3,079 | **26.9** | 17 |
| B | 1.05 million | no BLAS, 2 threads, 4 at once | 609 s | 70% | 118 | not run | | |
| D | 525,000 | no BLAS, 8 threads, 8 at once | 321 s | 73% | 225 | 4,533 | **20.2** | 15 |

**The target holds as measured, with no margin, and may not hold on a larger machine.** Memory let SystemDS run only four logistic jobs at
once, so a third of its cores waited on the links. The last column divides its rate by its busy share. That is an estimate of what more
memory and a longer burst could give it at most, not a measurement.

**Not shown.** 20 jobs is the largest burst that was finished, not the largest that it can finish. A burst of 40 at E's setting was stopped for lack of
time after 9 minutes, with 28 jobs done. The three best settings ran on different machines, so their order is uncertain.
`python3 -m verification.peer` runs the first two. The whole stand-in needs more than 32 GB.

**Later, on the whole stand-in,** with 32 cores of a Xeon and 125 GB, and `--settings blas=none,threads=0`: 20 jobs, all right, in 587 s. That is
123 an hour with its cores 33% busy, against Larkspur's 7,710 on that machine: 63 times, or about 21 were its cores full. One run.

## The search

`python3 -m verification.peer --rows 1050000 --iterations 30 --kinds ... --settings ...`, at `cb5f442` and drafts of it. Each row
changes one thing from its machine's first row. That had no BLAS, no copied cohorts, no class archive, the parallel collector,
and two threads for an instruction. The read cache, which shares X between jobs, was always on.

Eight logistic jobs, all at once:

| Machine | Change | Seconds | |
|---|---|---|---|
| A | | 78.4 | |
| A | 1 thread; 8 threads | 79.2; 78.7 | |
| A | 4 requests at once at a worker, not 64 | 86.1 | |
| A | `-lineage reuse_full` | | a worker ran out of heap |
| B | | 90.2 | |
| B | scores stay at the workers, as two columns | 119.5 | |
| B | the same, with OpenBLAS | 149.8 | |
| B | 16 jobs, 8 at once; 16 at once | 167.2; 158.4 | |
| C | | 94.2 | |
| C | cohorts under 60% are copied out of X | **85.8** | kept |
| C | 4 jobs at once | 105.6 | |
| C | no huge pages | 94.8 | |
| C | G1 | 86.6 | but see below |
| C | messages compressed with LZ4 | 91.8 | |
| C | compressed matrices | | 7 failed ("not supporting right Decompressing Multiply"), 1 wrong |
| D | | 91.5 | |
| D | cohorts under 95% are copied | 89.4 | |
| D | planner `compile_fed_all` | 117.1 | |
| D | planner `compile_fed_heuristic` | 79.6 | see below |
| D | fused operators (codegen) | | none finished: the generated class fails to compile, or is not found at the worker |

The planners need scripts without indexing, which square all of X at once and so take twice the heap. The heuristic one's
statistics show the same two products and local sigmoid as with no planner. So I take its 12 s for the quicker start, which does not
grow with the iterations. That was not confirmed at 300.

Eight CG and four PCA jobs, two at once, on machine E:

| Change | Seconds | |
|---|---|---|
| X'X once, and CG at the coordinator | 80.2 | |
| CG by passes over X, as in `0127` | over 150 | |
| `-lineage reuse_full` | | 2 had not finished after 150 s |
| OpenBLAS | 59.7 | |
| OpenBLAS, three at once | 46.7 | needs room for a third copy of X |
| OpenBLAS and lineage reuse | 65.6 | |
| OpenBLAS and a class archive | 58.5 | kept |
| OpenBLAS, X'X in strips | 130.6 | needs no copy of X |

With the scripts that Larkspur gets, 10 jobs on 525,000 rows took 225 s, and 3 answers were wrong. The tuned ones took 52 s.
The unchanged ones copy X several times, so only two ran at once.

## What the short runs hid

- **A worker keeps every vector that it is sent until the job ends.** Its live matrices grew by one for each iteration of each job,
  which is 2.5 GB a job here. It made no folder to spill to. Eight or ten jobs at once ran out of heap before their 300 iterations were over, on three
  machines, under G1. So memory sets how many run at once: four here, and eight on the stand-in with 128 GB.
- **G1** failed a large array with 1.3 of 3.2 GB in use. In Java 17 it does not move such arrays. The parallel collector does.
- **OpenBLAS with two threads** left a quarter to a third of the processor time in the kernel. With one thread, or without it, that is 3 to 5%.
  I had chosen it on CG and PCA alone. A burst of 20 with it (and G1) had not ended after 690 s on B, against 609 s without.
- **With OpenBLAS, 3.3.0 returns only the upper triangle of X'X**, silently. All 12 answers were wrong until the scripts mirrored it.
- Scores that stay at the workers avoid the first fault, but their bursts of 300 iterations ran out of memory at the start, three times.
  There is no figure for them, though they are the only form that keeps rows at their lenders.
