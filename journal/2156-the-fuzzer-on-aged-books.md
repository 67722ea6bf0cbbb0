# The fuzzer on aged books

Component: accuracy. Status: current.

**Problem.** The fuzzer drew none of the data or scripts behind E1 to E4.

**Decision.** A new family, `portfolios`, so that the others keep their seeds. Its books have closed loans of a few cents beside large ones, are sorted, and get rows of another scale appended after the sites have kept their products. Its scripts add text columns, `lapply`, folds and fits of up to 250 turns. The oracle cannot know a site's folds, so they are only summed over. No fit is long enough to pass the limit of 4 million cells.

| Family | Seeds | Engine | Wrong | Stable scripts refused |
|---|---|---|---|---|
| `portfolios` | 0 to 2,199 | before the fixes of K4, K11 and R10 | 0 | 15 of 1,805 (0.83%) |
| `scripts` | 500,000 to 504,999 | after them, with the first form of K4's | 0 | 55 of 3,967 (1.39%) |

Only that one run of 5,000 was made. A second, of `portfolios` on the last engine, did not finish on the busy machine. The benchmark's burst was not timed.
