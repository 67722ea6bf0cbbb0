# Where a lender's time goes

Component: benchmark. Status: record.

**The answer.** A further row costs one lender about **1,400 µs** for the whole burst on a busy machine, against the aim of 570. With all twins filtered out, on a quieter one, it was 840. No item is over a third, and the small changes that were tried gained nothing.

**Method.** The 200 jobs of seed 73001 ran against one lender of 50,400 rows, whose steps were recorded. They were replayed against an evaluator in process, on that lender's rows or on 100,800, after a first round to warm the code.
Four hyperthreads of a shared Xeon, whose speed varied by a third within minutes. So variants ran **side by side on the same cores**, where three like runs agreed within 1%. A replay has no links, no log and no part rule, and only a solver's first eleven products.
One run each. The whole consortium was not run.

| Side by side, CPU seconds | 50,400 rows | 100,800 rows |
|---|---|---|
| Before | 126 | not finished in time |
| With [summaries](7301-sums-from-shared-summaries.md) | 108 | |
| And without the twins of sums, and with X'y in no panel | 93 | 162 |

## For each row

| Of the samples at 100,800 rows | Share | Its arithmetic, µs at 45 Gflop/s |
|---|---|---|
| The descents' paths, nine passes each. Packing them is 12% | 33% | about 150 |
| X'y, which a solver asks five to seven times | 17% | 5 |
| Corrections for caps | 12% | 25 |
| Shared tables | 9% | 45 to 95 |
| Tables of X and y. Most come from solvers that a lone large lender withholds nothing from | 9% | |
| Audits | 7% | |
| Summaries | 4% | |
| Within those: decoding 7%, and computing curves 12%, in 112 passes | 19% | |

All but the products are bound by moving rows through the second cache. Packing a row moves some 120 lines, and takes 150 ns alone.
With 16 threads on the same four cores the passes went from 73 to 113, probably as fewer consumers fit in memory, and the time rose by 30%.

The next steps, by gain: no twins of X'y (about a fifth, with their tables); a guess from a sample (a seventh); one reader for the tables' passes and the paths'.

## Fixed costs

One real lender of 50,400 rows under approvals, with a profiler and the recorder on, after its warm-up of about 50 CPU seconds. It still wrote X'y to a panel, and reused no buffers.

| CPU seconds, of 255 | |
|---|---|
| The scan | 104 |
| Virtual threads: mostly kept products, also tables' builds | 49 |
| The compilers. The slowest method took 1.6 s | 41 |
| Links and the boundary log | 28 |
| The collector, for 74 GB of garbage | 17 |
| The policy's threads | 16 |

Buffers for spilled pages were 22 GB of the garbage. Reusing them saves 0.6 s in some 3,500 products. The compilers were left alone, since their flags have been tried ([0090](0090-the-compiler-was-a-quarter-of-the-start.md)),
and a longer warm-up only moves the cost to every start.

## What failed

| Tried | The scan, s, from 51.2 |
|---|---|
| Stored cells serve as their own curves with no copy, and tables read one row at a time with no look ahead | 50.9. The curves fell from 12% to 10%, and packing rose as much. Not kept |
| The same with tiles of 64 rows | 54.2 |

## Not built

- **Evidence once for a curve and cohort,** but for sums. Audits are 7%, and their doubts are of a job's own capped pairs.
- **Tables on disk.** A lone solver with its own caps would still read the rows for its correction, audit, sample and X'y. It would save one pass of five.

## What stays, and why

| Class | |
|---|---|
| `DerivedTable`, `DerivedPanel` | They compute and hold the curves themselves |
| `ComputedView`, `ComputedProduct` | They name the recipe whose table a kept product or a curvature is read from. A design has columns, but no recipe to ask for |
| `Splitter` | It decides which columns the gate also judges without their shifts. Summaries take only what it gives to a prepared table |
| `PagedRows` | It lets a solver's table spill, and so never fall to passes |
