# A skeleton from made-up rows

Component: accuracy. Status: current.

**Problem.** The residuals along a path have a low rank, so a site can multiply the design with a few combinations of them. The model in NumPy chose those by a pivoted QR
of the first 2,048 rows. That has two faults at a site.

- **It may leak.** The released gradients then lie in the span of the skeleton. Where that is spanned by a few real rows' curves, as it is after elimination, the last digits
  describe those rows' scores. No attack was built.
- **Its rounding is not bounded.** Weights that interpolate multiply the error of each sum by their own size.

**Decision.** The examples are made up: the mean scores of 192 rows, plus random mixtures of all their deviations, each first scaled to one length. Elimination with complete
pivoting gives curves that are at most 1, and coefficients that fall off quickly. A row counts as fitted only if its coefficients add up to at most 2, and if it is within the misfit at
every point with room for the check's own rounding. Any other row is added in full. So poor examples cost time, and never accuracy.

**How wide, and how fine.** 100,000 rows of 331 columns, every sixth log-normal, and a misfit of 2^-44. The spread is that of the widest example over the median row's.

| Momentum | Spread | The examples' tolerance, as a share of the misfit | Rank | Rows added in full |
|---|---|---|---|---|
| 0.5 | 2.5 | 1/4 | 51 to 52 | 0.2 to 0.4% |
| | 1.8 | 1/2 | 48 to 49 | 0.1 to 0.4% |
| | 1.8 | 1 | 46 to 47 | 0.3 to 1.0% |
| | 1.5 | 1/4 | 49 | 0.2 to 0.3% |
| | 1.2 | 1/2 | 46 | 0.1 to 0.7% |
| 0.9 | 2.0 | 1/2 | 122 to 124 | 1.1 to 1.3% |
| | 1.5 | 1/4 | 119 to 125 | 1.4 to 2.3% |

The guess was that 192 examples would fit real rows badly unless they were spread widely. It hardly matters, and 1.6 with a half was taken.
With a momentum of 0.9 the skeleton saves only a fifth of the plain product. A site gives it up at that rank, and does not try it for under 64 points or about 50 columns.

Each Spark shard finds a skeleton of its own, and sends its sums at every point, so shards need not agree on anything.
