# Where a lender's time goes

Component: benchmark. Status: superseded by [6002](6002-where-the-time-goes.md).

**Problem.** With its descents running ahead, the burst took 3,500 processor seconds at the lenders, on an EPYC with AVX2 only. The kernels' own benchmark explained about half.

**Measured.** One lender of 48,000 rows with all 200 jobs, on a Zen 5 with `-XX:UseAVX=2` that other work kept busy. It took 68 processor seconds, of which the profile saw 56. The rest is the compiler, the collector and the profiler.

| | Share of the profile | GFLOP |
|---|---|---|
| Scores, as dot products | 19% | 154 for the guesses, 73 for the paths |
| Gradients | 16% | 154 and 112 |
| A skeleton's fit and check | 7% | 80 |
| Mixing | 4% | 66 |
| The checked copy of blocks, in 370 passes | 11% | |
| The gate's bounds and pairs | 6% | |
| Each job's packed copy of the rows | 5% | |
| X'X | 5% | |
| The store's background check | 5% | |
| Sigmoids and losses | 4% | |
| Links and the boundary log | 7% | |

The guess was that one hidden pass would explain the gap. There is none. A mask's premises, means and deviations, and second passes are each too small to see, and no vector is boxed.
A guess takes 82 points in 7 passes, which is as much arithmetic as the path itself. All the products come to 13 MFLOP a row, or 28 TFLOP for the whole burst.

**Changes.** Each was timed on the kernels alone, with the old and new classes taking turns in one JVM, in four JVMs. Absolute times moved by a third with the machine's load, and these ratios by a few points.

| Each on top of the last, AVX2 | A guess's pass | A whole path |
|---|---|---|
| Scores as outer products, with the points along the lanes | -7 to -16% | 0 to -7% |
| Late points mixed from fewer directions | | -3 to -9% |
| Twelve sums, and blocks of eight for the remainder | -1 to -7% | -3 to -6% |
| Together | -13 to -21% | -9 to -16% |

Under AVX-512 they gain 1 to 3%. The lender's burst fell from 68 to 55 processor seconds, in one run. The machine's load differed, and by the profile's shares about a tenth is the changes' own.

- **Dot products** were unrolled four times by the compiler, and then spilled. The outer products were no faster at first, because with two variable strides an array's address was kept in a vector register.
  So the site forces the block to be inlined into callers that fix one.
- **Twelve sums** do fit sixteen registers, against `0022`, `0092` and `1500`, if a branch stands between the loads of the factors: 57 GFLOP/s in the cache against 52. A branch on a constant was folded away,
  and the kernels were then 40 to 60% slower than with eight sums. **Run `PathBenchmark` with `-XX:UseAVX=2` after a change of JDK.**
- **Late points.** Serving the path in four stretches, from its end, raised the burst's ranks by 15%. A model in NumPy had shown no rise, since it started from a path of exact rank. Two stretches are as fast, and simpler.
- **A guess fills its last block of four points.** That took 2% more points and 1% fewer passes. It was not timed by itself. A single point that is left over has kernels of its own, and is not padded.
- **The store's check** costs a fiftieth of a core, where a comment said a thousandth, and made 45% of the lender's garbage. It now makes way for jobs for three minutes. That halved it here, where the scan was often idle between passes.

**Tried, and left out.**

| | |
|---|---|
| A skeleton in stretches | The check halves, but the rank rises from 34 to 39, and curves exceed 1. With a momentum, coefficients then add up to 3 to 12 where the contract allows 2 |
| A skeleton for each stretch | Ranks of 12, 14 and 25 cost what one of 34 does |
| No bounds checks; factors broadcast as longs | No change |
| Aligned arrays | A fifth for dot products, and nothing for outer products |
| A block for the fixed stride of the mixing and the check | 0 to 3% of a path |
| Envelopes and labels in the order of memory | No change |
| Guesses in single precision | Not built. By arithmetic their noise is about a hundred times the target |
| Skipping rows of zero weight | Not built. Only a few masked descents that record their loss have any, and it would save about 1% |

**Open.** No overhead is left that could halve the lenders' time. That takes fewer points for a guess, or a lower rank for a path.
