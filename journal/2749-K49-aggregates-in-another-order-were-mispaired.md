# K49: aggregates that a run asked in another order were mispaired

Component: accuracy. Status: current.

**Found by** the work of [1840](1840-weights-and-searches-on-other-data.md), which changed only the library's script.

**How it showed.** Forty calls of `lapply` each iterate until rounding stops them, and then take a mean and compare the rows with it. On all four books that were tried, the ranges refused a threshold that no row was near.

**Cause.** A perturbed run's calls end in another order. `AggregateHistory` paired each of its answers at once, and if the script's own counterpart had not come yet, with that of the same turn. The distance between two calls' values then passed for rounding.

**Fix.** An answer that does not match its turn waits until the runs have ended, and is then paired by its value. What is only rounding goes with what is left over.

**Cost.** Those answers count as the job's memory until then.

**Test.** `AggregateHistoryTest`.

## Seed 41132 of `descents`

It is no needless refusal. Before its descent the script tests `w * (sum(w / sum(w)) - 1) <= 0`, which is a true tie. In 1,000 orders of the rows NumPy has that difference at zero in 891, below in 82 and above in 27. The judge tries six orders, which all miss those 27 about five times in six, and so called the script stable. Its count of needless refusals is too high by such cases.

## Not mended

`sum(huge + round(z))` across sites, the 30% with partners, and the library's refusals have other causes, and were not worked on.
