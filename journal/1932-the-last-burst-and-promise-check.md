# The burst and the promises, with the last fixes

Component: benchmark. Status: record.

Both are of `7915a827`.

## The burst

Seed 9901 has a p99 of 45.5, 46.4 and 44.3 s, where [1822](1822-the-burst-with-every-descent-ahead.md) had 45.1, 45.8 and 44.6 under seed 9702. The ratio went from 0.26 to 0.29 because the pooled batch
took 155 s and not 171. It ran once for each seed, and the two builds were not run in turn. So no cost shows for the doubted zeros or the new syncs, and no gain either.

## The promises

The independent checker ran each plan once, and **none violated a promise.** The last run had 14 hyperthreads to itself, and 42,000 rows. The others shared 18.

| Plan | Seed | Jobs | Faults | Answers compared | The worst error |
|---|---|---|---|---|---|
| `chaos` | 84101 | 283 | 14 | 203 | 2.6e-11 |
| `sites` | 84102 | 242 | 9 | 160 | 3.7e-11 |
| `leaders` | 84103 | 248 | 10 | 164 | 4.0e-11 |
| `outage` | 84104 | 602 | 2 | 362 | 3.6e-11 |
| `flap` | 84105 | 518 | 2 | 357 | 4.5e-11 |
| `quorum` | 84106 | 305 | 2 | 195 | 2.0e-11 |
| `crowd` | 84107 | 326 | 0 | 240 | 5.1e-11 |
| `chaos`, with 14 lenders, 3 partners and 200 analysts | 84108 | 505 | 17 | 396 | 2.7e-11 |

[1911](1911-runs-of-the-promise-checks.md) has the earlier runs, with those that failed.

## In turn with earlier builds

`bench --rows 420000 --seed 9811 --jobs 40` on a quiet machine with 32 hyperthreads, each build with its own benchmark. Of 40 jobs, the p99 is the longest wait. No job failed, and no answer was wrong.

| Earlier build | Its p99, s | `7915a827` beside it | Over the pooled batch, by the medians |
|---|---|---|---|
| `46d2fcaa` | 138.9 (contended), 128.8, 120.6 | 12.9, 11.1, 11.1 | 3.5 against 0.33 |

The descents set that. CG takes half as long as in `46d2fcaa`, and PCA no less.
