# Certified groups and declared outcomes, tried by someone who did not build them

Component: disclosure. Status: record.

**The question.** At a site that admits only the library, can ordinary calls, alone or subtracted, give one borrower's value, or a count that the manual says is withheld?
The code was read first. Then books with planted rows, of 3,000 to 12,000 loans, were tried through the Python client on a local cluster of one or two lenders.

## Found and mended: new loans without defaults hid nothing

A version that drops or changes rows needs new rows to hide them. For a declared outcome, 50 new rows in a bin were enough, and a part without events got every bin.
But new loans have usually not defaulted yet. One defaulter was erased beside 3,000 such loans, and `means` before and after differed by **exactly -1**. One matured label gave +1.
Without the declaration both are refused.

The site would also have counted by bin, which gives that borrower's bin in every column. Only the scripts' own probe for 50 events stopped `woe` and `means(by=)`.
The rows in which two outcomes differ had the same hole.

| Option | Verdict |
|---|---|
| 50 new events in each bin | the strict rule again, for every book that was ever rewritten |
| One bin if the new rows have no event, and the total as before | the total alone gives the erased borrower's default |
| A class that has rows in a bin needs one among the new rows, and so does the total | chosen. With 4,000 ordinary new loans, the book kept its eight bins |

**The price.** After a rewrite, the default rate is withheld until some new loan has defaulted. Matured labels would be the right cover, but a site does not record which rows changed.
**Left open,** and in the manual: a count can still fall, when a bin's only default is erased or more defaults leave than arrive.

## Found and marked: a level's few defaults, between cohorts

Edges are held to one tree for each class of a label. Levels are cut greedily. Grades a, b and c had 100, 1 and 49 defaults among long loans, and 100, 0 and 100 among short ones.
The whole book's table had 201 for `a | b`, and the two segments' had 200 for `a`. The library of `a08b241c`, which merged by risk, pooled `b | c` in all three, on two such books. So here the rule is weaker than it was.
A drawn book with twelve levels gave nested tables in segments and folds.

| Option | Why not |
|---|---|
| Enough of each class in both halves of a cut's node, as for edges | a segment's pool of rare levels moves them across the tree, so it would not close the route. It would coarsen texts |
| Every list is a union of the whole book's | closes it for the book's totals within one version, but not between versions. It is the best next step |

Neither was built, since a logit on the levels gives the same count, as the manual says. It is part of K33.

## What held

| Tried | Result |
|---|---|
| A label's edges in the whole, two segments, and two and three folds | nested, with 50 defaults or more between any two |
| Extents: one income of 7,654,321, and one value of 5,123.52 beside 300 of 5,123.45 | the raw bins end at 1e7 and 5,124. The old search gave 1e7 and 5,123.6. For 41 rows near 4,322 they end there, where it gave 1e4 |
| A mode that one row of the cohort has; `describe`, `usable` | not shown |
| An undeclared flag, a ratio's bins and a score's bands, beside a declared outcome | 50 events or more in each cell |
| An outcome times an amount, a weight or a flag; a label that tests a second column | denied. Divided by an amount, its means are withheld |
| `log(debt)`, `sqrt(bad)`, a text outcome, `bins` of 3, 8 and 200, typed edges, each lender alone | unions of the column's certified bins |
| Labels with gaps: two cohorts that differ by 60 rows of which one is known, and a level with one known row | withheld, and pooled. The count of known rows is judged strictly |
| Two outcomes that differ in 60 rows, beside seven columns | eight bins, which 60 rows pay for |
| 150 new loans with one default | totals by segment and fold only. Bins, fits, the correlation and the deviation are withheld |
| The audit | clean. The smallest group behind 180 counts had 299 rows |
| The cache: `bins` lowered and the outcome undeclared; a bit flipped in every file, and a restart; six jobs at once | right each time. An append and an erasure left no file, and no file had a planted lone value |
| Remembered rulings: a weight that is no longer zero, a tested score, another cohort, another version | judged afresh, which `PartRuleTest` now pins |

**Wrong guess.** An outcome's count skips the comparison with other columns' cohorts, so labels with gaps looked like a way in. But no call gives the events without the known rows.

**Not tried.** Linked datasets, Spark workers, several rows to a person, and a band of over 90% events between two cohorts' lists, which by reading is not excluded.

## A second reading of the changed tests

- The test of hidden quartiles had come to pass if no quartile was given at all. That hid a loss: the short loans' 9.9, which 58% of them have, used to be given and is now withheld. It has a marked test, C46.
  The merged levels' case in a fold is back.
- The two tests that set `least_lenders` to 1 are as strict: they need one lender's range alone, and another test shows that the default denies it.
- The test of a withdrawal now waits for the ledger. It fails if the record never comes, but no longer shows that a withdrawal is durable once an analyst has seen its refusal.
  That promise is weaker, and the manual says so. Writing the announcement before acting on it would restore it.
