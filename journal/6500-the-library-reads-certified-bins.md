# The library reads certified bins, and no longer searches

Component: library. Status: current.

Bugs V6, X13 and S12. [5005](5005-the-certificate.md) has the interface that was agreed.

**The problem.** The library found a column's bins by asking whether each candidate would pass. On a book of 500,000 loans, `describe` of 44 columns took 35 round trips, and the information values of 25 took 250.
What it found depended on the call: `woe` with `bins=5` and with `bins=200` had edges three defaults apart (V6).

**The decision.** A site lists each column's groups, in a `Groups` fragment. The coordinator joins the lenders' lists, and every table is a union of the result. Nothing that the analyst types is in the fragment.

## What a list holds

| Option | Verdict |
|---|---|
| Edges, of which the library keeps those that all lenders have | A lender with no rows over 10,000 has no edges there, and would take the others' away. A special code's edge would depend on each lender's lowest real score (V5) |
| Edges, and the stretches in which they may move | The same information as the next, in two lists |
| **Pieces: the ranges in which a site has rows, with a group for each** | Chosen. Lists combine by joining what overlaps, with one union-find for numbers, levels and gaps. The edge is the roundest number of the empty stretch |
| With counts | One round trip fewer. But each lender's finest counts would leave, where now only those of the common bins do |

The reply is plain cells of a fixed shape, so the ledger, the replay, the gate's proof and the log needed no new type. A number costs 257 lines of seven cells, 14 KB, however few it uses. Facts alone cost one line.

## Measured

500,000 drawn loans, 41 columns, seven lenders from 32% to 1%, 3% defaults, the outcome declared, `"bins": 8`. Round trips include the one that pins the versions. All nodes shared three cores, so seconds say little.

| | Before, on a like book | Now |
|---|---|---|
| `describe`, round trips | 35 | 6 |
| Information values, round trips | 250 for 25 columns | 5 for 40 |
| Median bins of a column | 1 to 3 | 8 |
| A scorecard's AUC, and that on pooled deciles | 0.741, 0.771 | 0.7344, 0.7344, with 14 columns |
| `usable` | | 2 |

The round trips come from the lists. The bins and the AUC come from declaring the outcome.

**Everyday calls.** `test_model_development.py` makes 57 on 300,000 such loans, and checks each against pandas. One is refused: a cross-validation, since the smallest lender has about 90 defaults for three folds. `where_able()` leaves it out.
Three calls of `psi` were refused too, until the change below.


## What was lost

- **Levels no longer merge by risk** for a label that is not declared. Each site merges neighbours on one tree of the codes. If each sorted by its own rates, the lenders' pools would chain into one bin.
  With the levels direct, risky and safe, and 20 defaults in the first, the table is `direct | risky`, `safe`, where it was `direct | safe`, `risky`. A warning says so. A number's gaps join the top interval likewise.
- **Lenders may certify different fills.** A site's fill is the roundest number between its quartiles. If two lenders with a few gaps disagree, the fit is refused. The old fill always existed, but moved with the choice of lenders (S12).
  A fill for each lender would never refuse, but the model could then not be repeated on the pooled rows. A constant 0 always agrees, and ruins an income with many gaps elsewhere. A fill in the schema would settle it, and is not built.
  Size alone can part them (C47). Of ages 18 to 69, a lender of 4,050 rows has at least 61 of each and certifies 69, while lenders of 2,970 and 1,980 rows have rare ages and certify a round number.
  Keeping the highest value only for columns with few values, and joining the others' last two bins, would not be safe: fits clipped at neighbouring values give the sums above an edge without the gaps, and the bins give them with the gaps. That is by reasoning.
- After a partner's append, its certificate calls the misses of a linked dataset few, so `"auto"` fills them with a round number where it took the mean. That is cautious, and a warning says so.
- A lender's thin tail is one piece up to a round number, so it blocks the others' edges there. The probes could find that it had no rows in part of it.

## Wrong guesses

- I kept a joined piece's mode only if all its parts had it. A large lender lists 0.98, 0.99 and 1 apart, a small one as one piece with the mode 1, and a capped column's index was refused. The mode is now the one that every lender has.
- Quantiles asked each lender for its own bins wherever one had three times the least size. In a segment that was most columns, each a new survey: 110 s. It is now done only for a bin with a quarter of the rows, or one that hides gaps.
- A heaped value's lower end was worked out in the script, as the double before it. The perturbed runs moved it. It is now a cell of the reply.
- A ratio of 0.6 is also 0.6000000000000001, and a site listed each as a heap. The accuracy check takes such values for equal, so they now share a bin.
- The fill was at first always the roundest number between the quartiles. For a count that reopened a leak: its bins' sums give its product with an income, and a fit then shows the gaps. Such a column keeps the value of the gaps' bin, and `"auto"` takes a certified fill only if it is typical. That is by reasoning, and no attack was run.
- An edge of `psi` that lay on the midpoint of a bin was refused as unstable, and so was the logarithm of an edge at 0.

## The stability index

[5401](5401-psi-has-the-bins-asked-for.md) refused any edge that could not be used exactly. One that cuts a bin of at most 20% of each cohort, which `bins=10` would accept, now moves to that bin's end, with a warning. With 5%, edges at two rates were still refused.

The rule against wide bins stays, with its probes, since no list tells how many rows lie beside a heap. It refused `home`, whose levels the smallest lender pools, and a capped utilization.
A wide bin now passes if each lender's own bins show no shift in it. By the log-sum inequality, the index over lenders and their bins together is at least that of any finer common bins, so this is a bound and no search for a shift.
Only the rows that no lender can divide escape it, and they must be under 5% of each cohort, as beside a heap. A shift in the lenders' shares raises the bound, and the call is then refused as before.

**Tests.** `GroupListTest`, `LibraryBinsTest`, `test_model_development.py`.
