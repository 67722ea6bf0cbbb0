# Synthetic loans that pass the gate at every size

Component: benchmark. Status: current.

**Problem.** One generator serves the stand-in, the demo and the tests. The smallest lender has 21,000 rows in the
first and 1,000 in the last, and the rules of `0004` count rows at each site.

- **Defaults.** A logistic gradient at zero sums `0.5 - y`, which is constant on all but the defaults. A tenth of the
  smallest lender at 210,000 rows would hold 14 of them, and rule 5 refuses that. So no lender has fewer than 1,000
  defaults, up to 45% of its rows. The book then defaults at 8.7% at 210,000 rows, and at the plain 6.5% from 1.6
  million. The benchmark counts the defaults in every cohort first, and says so if there are too few.
- **Rare categories.** A fixed share is too rare in a small book, and not rare in a large one. The share is set so that
  two rare categories have about 15 rows in common at the smallest lender, whatever its size.
- **Conditioning.** Ten hidden factors of falling strength give X'X/n the leading eigenvalues 58, 35, 21, 15, 11 and 8,
  and a condition number of 455 (seed 1, 210,000 rows). Converged CG and six components are then stable.

**Writing it.** 2.1 million rows, on 32 cores that were also doing other work, one run each.

| Design | Seconds for the sites' files |
|---|---|
| DuckDB's appender into a table, then `COPY` (`b88dccb`) | 76 |
| A table function that streams into `COPY` | 30 |

Eight stack samples in ten were in the appender's flush. The stream also needs no memory for a staged table.
