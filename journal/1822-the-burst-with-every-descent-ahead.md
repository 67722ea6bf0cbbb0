# The burst, with every descent run ahead

Component: benchmark. Status: record.

Seed 9701, on 32 hyperthreads with AVX2, in turn. No answer was wrong. Jobs were given up after 240 s.

| Code | p99, s | The longest wait | Of CG and PCA | Ran ahead | Passes | The lenders' CPU, s | The coordinators' |
|---|---|---|---|---|---|---|---|
| `df4cd4cb` | 88, 84, 89 | over 240 | 40, 36, 40 | 78 | over 890 | over 5,600 | 497, 459, 509 |
| `816e5cba` | 81, 79, 107 | 81, 79, 107 | 24, 25, 32 | 80 | 33, 35, 32 | 2,184, 2,141, 2,821 | 256, 252, 312 |

The host was contended during the third pair. The pooled batch was disturbed, so there is no ratio. **No gain in the p99 is shown.** What is shown is that no descent is stepped ([1820](1820-a-scale-only-moves-the-point.md)),
and that the coordinators' time has nearly halved. The lenders take what they took under an earlier seed with no stepped descent, so with AVX2 the lower ranks and the new store have gained nothing that shows.

With AVX-512 and seed 9702, `102d393e` has a p99 of 45.1, 45.8 and 44.6 s, or 0.26 of the pooled batch. A run one commit earlier took 46.7 s. The earlier code was not run on that seed.
The nodes use 1,350 processor seconds, which is 42 s of all the cores. A fifth of the pooled batch would need under 1,050.
