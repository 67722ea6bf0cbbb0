# A second look at the span, the ties and the links

Component: accuracy. Status: record.

**The question.** Can [8200](8200-products-from-the-span.md), [8201](8201-a-solvers-passes.md), [8800](8800-tied-vectors-are-turned.md), [8401](8401-where-a-joined-fit-waited.md) or [8500](8500-where-a-mean-waits.md) give a wrong answer, a loss or a job without end?
All trials ran in process, on 1,200 made-up rows at four lenders that compute plainly. None ran on a cluster or on the tape.

## One wrong answer: a singular value of zero

It is older than 8800, which turns only values that are tied with each other. A lone zero is tied with what the decomposition does not show.

| Script | Returned before, of 40 | What is free |
|---|---|---|
| `U %*% t(V)` of a 3 × 3 cross product with a copied column | 8 | Rounding picks the sign of U's last vector |
| The same with an empty column | 4 | Likewise |
| The last right vector of a 3 × 5 matrix with an empty row and two empty columns | 40 | Any direction in a space of three. NumPy happens to pick the same |

| Option | |
|---|---|
| Shorten such a vector in a perturbed run | Three lines, but it refuses `t(U) %*% U`, which is certain |
| Negate the left vector | Its sign in a perturbed run is random already |
| **Give it opposite signs in a pair's runs, and turn the longer side's out of the span** | Chosen, as `Disturbance.nullVectors` |

`LuckyAgreementTest` has four such scripts, of which 4 to 20 tables of 20 were returned before. A symmetric matrix is spared where its two sides are equal, or a PCA with one constant column could not write U. A plan with a single perturbed run had no pair, and still returned 8 of 20. So such a value now counts as a discontinuity, which brings the thorough check.

## What held

| Trial | Result |
|---|---|
| The span: 42 designs on two tables each. Withheld columns with a mean or an outlier of 1e6, weights of both signs, and first vectors of 0.03 in those columns before one that lies wholly in them | The worst error was 6e-12, and none was over a seventh of its estimate. About half ended with the sites' own products |
| A product's exact zeros, equal cells and whole numbers under `==`, `sign`, `order` and `floor` | Right once the sites had been asked, or refused |
| Two weights, two cohorts or two shifts of one X in a loop | Right |
| A leader lost at every second one of a solver's last 14 round trips, on two designs | The same bits, and no product asked twice |
| A score of 25 columns that is an identity exactly, to 1e-9, to 1e-6, or in all but a few rows | Refused, or right |
| The largest component of a tied eigenvector, its rounding, and a tie of three | Refused |
| 64 joined fits: near separation, near copies, rare events, heavy tails | 37 right and 27 refused. Five of the eight kinds were run without the lenders' start too, and as many were refused |

**A script can now get a withheld column by one product.** The factor has 1e-20 in place of its zeros, and is then answered from the span unjudged.
That is K82 still: the difference of two dense products gave the same column before, so no threshold on small cells would mend it.

**By reading,** nothing was found in `Inbox`, `RequestOrder`, `Steps`, `SuccessorChoice`, `SiteClearance`, `PeerSession`, `ColumnPreparer` or the smaller charges for memory. Only replies with tables touch `SentTables`, and those still take its lock.

**The hang-up after an erasure** had no test, and has one in `OldVersionsTest`. It relies on a step's reply being decided while `Suspects` still counts the step, which holds because a future runs its last dependent first. No contract promises that order. [8950](8950-a-step-whose-lease-the-site-ends.md) then replaced the hang-up, and this test with it.

## Tests that were altered

- `OneTableTest` is as strict: each round trip but 14 still has one product for all five runs, and there must now be fewer than iterations. That the sites are asked in *each* iteration is no longer true of its data.
- `LuckyAgreementTest`, `test_console.py` and the fixtures are as strict or stricter. The simulated link now lets short jobs pass, as the real one does. No fault test's limits, timing, workload or seed changed.
- `test_rolling_review.py` asks for less of K71 than the test that it replaces: the new month's rows must be served, where the whole view by date had to be. Its default rate may still wait. Its refused index is that of a new column, and may now be any of the reasons.

## Not tried

Real sites' kept products under the span, whose rounding differs from these. A suspension, which replays as a new leader does. An erasure at a partner during a masked exchange. Any race on a real link.
