# Light passes moved in step with heavy ones

Component: scan. Status: current.

**Problem.** With predicted loops the burst's CG and PCA jobs took 1.44 times as long as at `da25af2`, and a query of one round trip waited for seconds (`0273`).
Nobody had profiled it.

**Method.** The burst on the stand-in with seed 7103, on virtual machines of 8 cores. Each thread's CPU time was read every 4 s, the leader and two lenders had flight
recordings of CPU time, and the boundary logs gave the time of each job's every step. In some runs a query of one round trip was sent every 12 s.
The same commit took 135 to 195 s on these machines, so compare shares and passes before seconds.

## Where the work goes

One run of `c1c2be7a`, with a p99 of 158 s. Lenders used 936 CPU seconds: 752 in scan threads, 97 compiling, 91 for links and the log, and 17 collecting. (The
threads were watched a little longer than the burst.) The largest lender's 162 s of scanning were:

| | Seconds |
|---|---|
| The two product kernels, and packing their weights | 69 |
| X'X for the cohorts: the kernel, and preparing its rows | 16 and 9 |
| Copying blocks, their checksums, and loading tiles | 21 |
| Finishing scores, and computing again those whose shifts cancel | 11 |
| The rest: links, evidence, column ranges and schedules | 36 |

By arithmetic the burst needs about 14.5 Tflop for 6,400 gradients, and 3.7 for X'X. All three kernels ran at 55 to 60 Gflop/s a thread. So half of the scan is
arithmetic that only fewer evaluations would save, and no other item is above 13%.

The coordinators used 288 s. The leader's job threads took 171, its collector 34, and planning 11. Within the jobs, interpreting the script took 51, lowering and
routing its aggregates 48, and the surrogates' products 26. Of the lowering, 18 s built a linear form for each iteration's score, which the link then threw away.

## Why short jobs waited

1. **A pause was never made up.** A paced pass paused after each block. Its thread then took a whole block of a heavy class, which is far longer than the pause. So a light pass
   advanced one block for each heavy one, whatever its weight. Queries sent at 12, 24 and 36 s took 43, 31 and 19 s: all ended at 55 s, with the tables.
2. **Tables had the least weight.** They got a quarter of what the first steps and small passes of 80 descents got.
3. **A job's last small step shared its pass** with those 80 descents, at 3 to 6 gradients each.
4. **The leader had a lender's share of the cores.** When the tables arrived, 120 jobs and 80 predictions woke together, and it got under two cores of eight.

**Decision.**
- A thread that comes back late from another class's block skips pauses until it has made that up, to at most half a second.
- *Urgent* consumers have passes of their own, with a weight of 16. They are first steps, shared tables, and the steps of a young job while it is light.
- Passes now keep to their pace, so the pace is slower: three reads for each absent job, up to 48 for short jobs, 96 for wide steps and 16 for urgent ones.
- In a local cluster a coordinator outweighs the largest site threefold.
- No linear form is built beneath a nonlinear function. Two loops of the interpreter were made plain.

## What was tried

Each cell has one figure for each machine. A star marks runs with the extra queries, which add passes. No answer was wrong.

| | p99, s | of CG and PCA | Passes | Coordinators' CPU, s |
|---|---|---|---|---|
| Before* | 152, 139, 184 | 55.9, 52.1, 72.4 | 57, 51, 58 | 279, 246, 329 |
| Lateness, weights, the leader's share, the interpreter* | 135, 124, 175 | 56.6, 53.5, 68.3 | 68, 67, 69 | 197, 174, 263 |
| and own passes for a job's first two steps | 143*, 173, - | 56.1*, 65.1, - | 77*, 68, - | 211*, 250, - |
| and three reads for each absent job | -, -, 155 | -, -, 64.2 | -, -, 51 | -, -, 224 |
| **and urgent while light, up to 16 reads** | 115, 133, - | 44.4, 49.2, - | 47, 53, - | 159, 186, - |

From the second row on the coordinators also gain from `304b8fdc`, which replays a loop four times less.

The extra queries took 2.6 to 12.5 s before, once the tables were built. In one run of the last row, with a p99 of 101 s, they took 0.8 to 2.9 s. Those sent in the first
36 s still took 8 to 22 s: they share a pass with 200 other first steps, on JVMs that are still compiling.

The unshared mix, once each on one machine, had a p99 of 253 s before and 250 s after. Its CG and PCA jobs took 175 and 168 s. Its passes rose from 73 to 101.
Four lone descents in a row on a fresh cluster took 5.6, 3.8, 3.5 and 3.8 s before, and 5.5, 3.9, 4.0 and 3.9 s after. On a slower machine the first two took 11.1 and 6.9 s,
and then 11.6 and 7.9 s. A lone job is never paced, so we expected no change; these few runs cannot rule out a small loss.

## On 32 hyperthreads

An AMD EPYC with AVX2, in turn, with the seed that the changes were tuned on. `f67f8e4b` has `304b8fdc` already. No job failed or was wrong.

| | `f67f8e4b` | `bfce6497` | Ratio of medians |
|---|---|---|---|
| p99, s | 73.3, 59.7, 68.8 | 67.1, 66.6, 65.1 | 0.97, which is within the noise |
| p99 of CG and PCA, s | 29.3, 25.9, 31.7 | 24.8, 24.8, 24.9 | 0.85 |
| Their median, s | 25.8, 22.9, 21.9 | 18.4, 20.4, 19.6 | 0.86 |
| Passes | 41, 42, 40 | 50, 47, 47 | 1.15 |
| Lenders' CPU, s | 1,910, 1,569, 1,812 | 1,776, 1,753, 1,714 | 0.97 |
| Coordinators' CPU, s | 328, 271, 312 | 262, 262, 262 | 0.84 |

**Both targets are probably still missed.** `da25af2` was not run beside these. With another seed it took 174 s, and 19.5 s for CG and PCA (`0273`), which would make
the ratios 0.38 and 1.27. The machine is still full, and scheduling does not shrink the work. Fewer evaluations would, and for CG and PCA a cheaper X'X.

## Left

**No gain.** The compiler's usual inlining at the leader saved 16 s of its jobs' time, and cost 16 s of compiling. Compiling later at the sites saved 26 s,
and their links and logs took 26 s more.

**Not built.** Cohorts could share the X'X of the rows that they have in common (`0092`). A large cohort's could also be that of all rows less the rest, which would halve the
arithmetic. But that leaves rounding errors in cells that should be exactly zero, and an excluded outlier would spoil it.
