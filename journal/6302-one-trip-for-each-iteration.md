# One round trip for each iteration

Component: accuracy. Status: current.

**The problem.** Among 14 lenders some site withholds a cell, so all 80 solvers of the burst ask the sites in each iteration, and made 40,340 round trips ([5006](5006-where-the-time-goes.md)). A trace showed four causes.

| Cause | Change |
|---|---|
| Further runs began after the script's end, and repeated every trip | They start as soon as a solver's table has a withheld cell, or a loop has taken seven products, and first catch up from the reply log |
| The two runs that decide a close call repeat the first two up to that call, but the table had filled the reply log | The first two runs' small replies have room of their own |
| The carried form asked for `sum(q ^ 2)`, and then for the product with `alpha * q` | The step is applied at the centre, so both are the same question, and a run remembers its last two |
| Each run sent its own fragment | Their vectors are the columns of one factor (`StackedProducts`). If a site refuses that, they go apart from then on |

**Four runs, and not eight.** Eight were for loops that may end in one of several places. A loop that is conjugate gradient by its text, and has converged, has solved one linear system ([1806](1806-conjugate-gradient-by-its-text.md)),
so only a continuous drift is left, for which the check takes four. Where the loop runs at the centre it keeps eight, since they are cheap there.

**Rejected.** Matching a factor that is numerically a multiple of the last: it would ignore differences of a few places that a script can magnify. Answering from the span of earlier products, or from the table without its withheld cells: the first reconstructs those cells, and the second measures another problem.

| Round trips, three lenders | Iterations | Before | After |
|---|---|---|---|
| Logarithms | 490 | 1,001 | 509 |
| Mean fills | 93 | 198 | 101 |
| Mean fills, carried | 76 | 338 | 89 |
| Logarithms, carried | 396 | 1,787 | 459 |

The last has 48 trips in which only perturbed runs go on, since their errors cost them iterations.

## Two ways into a pass in each iteration

**A label in the design's own dataset.** Its table with the design has the dataset on the left, and only a narrow right side counted as small. The tape has its labels apart, and the new test found it.

**K55** had two causes. The first was guessed and dismissed in [5520](5520-a-second-reading-of-the-accuracy-changes.md): a carried gradient has finer digits than the rows' sum, meets `penalty * b` exactly, and the script divides zero by zero.
It is now rounded to the last place of its largest value.

| Books of four columns that fell back, of 10 | 8 iterations | 12 | 20 |
|---|---|---|---|
| Before | 9 | 10 | 10 |
| Rounded to that place | 0 | 0 | 4 |
| Also with a perturbed run's error held still near convergence | 0 | 0 | 8 |
| The same, with five more bits | 0 | 0 | 5 |

The second cause stays. Past convergence this form of the solver diverges from its rounding, in the rows too: at 60 iterations two of ten are refused as written. At the centre the perturbed runs get there sooner.
