# 8960: The analyst's pages, shortened

Component: testing. Status: record.

The README and seventeen pages went from 23786 words to 20818, by `wc -w`. The aim was 4,500 fewer, and it was missed: what remains of python.md, language.md and errors.md is nearly all arguments, results and remedies.
Most of the open points of [7966](7966-a-first-reading-of-the-manual.md) on these pages are mended. Commit `455dfd9e2` has the old text, including every rewrite's thresholds, which the named classes also have.

**Wrong.** limitations.md said that standard errors are NaN beside a rare pair of levels, where they are now approximate. python.md called `log_loss` and `brier` exact without saying there that thin bins make them NaN ([8000](8000-an-outcome-in-a-scores-bands.md)).

**No limits of the design,** so they left limitations.md: the needless refusals (K49, now in errors.md), the planner's poor estimates (planner.md), the console's lack of a sign-in (console.md), and the missed aims and untested faults, to which it links.

## Limits that left the manual, and still hold

| | Limit |
|---|---|
| Planning a running job again | 60 s of processor time |
| Buffers of one pass | 132 MiB, or 12 MiB for each scan thread if that is more |
| A site's checks under approvals | 112 MiB for one round trip |
| A matrix product | In pieces beyond 1.3 million cells |
| Solvers that keep an X'X of computed columns at a site | About 300 on 350 columns. Further ones wait |
| A masked product | Constant factors of about 1e±275 in all; 1,000 tries. A try ends after 60 s of silence, or ten minutes without progress |
| One round trip | 1,000 breaks of a link; 1,000 losses of a loop's values with restarts |
| Outages | At most 30 s count of a time in which no coordinator hears any site. `/health` reports a stalled disk after 30 s. A coordinator exits if a restart within its process takes over 60 s to stop |
| Workers | After three failures of one scan, the site scans by itself for 60 s |
| Large requests | For each minute that an analyst has no room, the one who holds most loses the oldest of several open requests |
| Ports | Up to half of the API's connections are for open requests. Without a certificate: 512 callers at the port for sites, 128 at the ledger's and 128 at a partner's. A site's `http` port: 256 active, 256 waiting, 30 s of silence and 16 KiB of headers |
| The log for a coordinator that catches up | 1 GiB more than the database, while 256 MiB of disk are free. Beyond that, or after 60 s without progress, the transfer starts again |
| A boundary log | 9,000 recorded losses. Its archive counts as failing after 30 s on one file |
| The accuracy check's search for pure rounding | A run's first million cells, and then aggregates of up to 4,096 |
| Its search in loops | A small aggregate in up to 2,048 iterations; a carried branch's other arm in 8 |
| Its search for chaos | 2 million cells of 4,096 operations, of which it follows 4,096, or else eight reruns. A cell that moves by under 1e-12 of its matrix's largest is not watched separately |

## What only the library's scripts use

`groups(X, use, levels, counted)`: `use` is `"counts"`, `"sums"` or `"facts"`, `levels` a text's number of levels, and `counted` the 0/1 columns to count. Each column gets a line of facts, and 256 or `levels + 1` lines for `GroupPiece`s, with zeros in unused ones.

- Facts: whether it can be summed; 0, 1 or 2 for no, many or a few missing values; the fill of those few.
- A piece: its group, from 1; `low`; `high`; its mode; the edge above it; the greatest edge under it; whether it is one value.

| Name | Gives |
|---|---|
| `$x_stored`, `$x_level_ids`, `$x_of_gaps` | whether a column is stored; numbers for its levels that no publication changes; whether it reads columns only through `is.nan` |
| `$x_curves`, `$x_bases`, `$x_whole_bases` | 1 to 5 for `log(c)`, `log(1 + c)`, `sqrt(c)`, `c ^ 2` and `c / d`; that `c`, or `d / c`; the same without the cohort |
| `localCohort` | `X` without the filters that lie at other sites than `X`, or than a second operand |
| `foldCombinations` | the product of the numbers of folds in `X` and its filters |
| `keyedUniform(K, cols, secret)` | a hash of each row of a central matrix, as `cols` numbers from 0 to 1 |

A masked line's `what` in the boundary log is `block`, or `indicators` or `bits` for a secret count, and keep-alives are `control` lines. The benchmarks `verification.benchmarks.joined` and `.linking` time joined models and links.
