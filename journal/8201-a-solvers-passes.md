# What makes a solver's passes

Component: planner. Status: current.

**The question.** The burst's worst job makes 25 to 31 passes ([7940](7940-where-the-time-goes.md)). Solvers of seed 82001 were put to three small lenders, with a line for each question.

The most passes of a job were 12 in runs where no check started again, and 21 in the three where one did. The shared table's errors had taken that job's estimate to 1.7e-9.
Each draw then gets its own sums, squares, X'y, table, audit and sample, all on perturbed logarithms, and the estimate is 6e-10. That is one solver of 20, and it still happens. The whole burst was not traced.

**A second cause, where nothing is withheld.** At one large lender 26 of 80 solvers had the site multiply once with a perturbed run's own table, which it first had to build and sample.
The centre leaves a score to the sites if its terms cancel by 2^16 in a typical row, and took the row of the pivots for that. A sum of 300 random terms does so once in 7,000 times, and a solver's runs have thousands of vectors.

| Option | |
|---|---|
| Ask for deeper cancellation in a long score | It would miss a real identity that holds to a few digits |
| Test the row of the means too | Centred columns always cancel there |
| **Where a long score cancels at the pivots, read its root mean square from the table** | Chosen. It stays at the centre only if that does not cancel, and is then like any score that misses zero at the pivots |

That this was the cause of the 26 is inferred from those odds, and from one such product in the trace of one job. The burst was not run again.

**Test.** `TapeLoopsTest`. 1,500 scripts of the fuzzer, from seed 18,200,000, with this and [8200](8200-products-from-the-span.md), gave no wrong answer, and 16 of 1,190 stable ones were refused.
