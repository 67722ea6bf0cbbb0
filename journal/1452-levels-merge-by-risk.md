# Levels merge with their neighbours in risk

Component: library. Status: superseded by [6500](6500-the-library-reads-certified-bins.md).

Bug N18.

**Showed.** Three levels had bad rates of 3.4%, 5.2% and 7.7%, and a small lender had 35 defaults in the first. It was merged with the last, for an information value of
0.000006. Merging it with the second is just as lawful, and gives 0.084.

**Cause.** A refused level joined the smallest level that passed. That is the worst choice: a level is refused because it is safe, and a small one passes because it is risky.

**The difficulty** is that a level's risk is the very count that was refused. Counting the other levels first is no way out. The union, less its host, would be the 35.

| Option | Verdict |
|---|---|
| Join the largest level, or the next in order | right for this example, and wrong when the largest is the riskiest |
| Count each level at the lenders that allow it | the small lender would count the host, and then the union |
| Count them, and let the script write only their order | the analyst sees nothing, but the site has still sent two counts that differ by 35 |
| Signed labels, to which every row contributes | goes around the gate |
| Count at a lender only if it allows every level | chosen. The merged bins are unions of what it counted |
| Where it does not, probe random samples | chosen. Only bits leave |

**Sampling.** The largest lender is asked whether 1/k, 2/k and so on of a level's events still make 50, in steps of 15%. The first sample that does gives the count to
about 1/sqrt(50), or 14%. A level with under 50 events is taken to have 40, or the lender's own rate if that gives fewer. So a large level that is refused counts as safe, and a
small one as average. The samples are folds, so one consortium always gets the same bins, but a copy of its data with other secrets may break a near tie the other way.

**Merging.** Levels are lined up by rate. Every run of neighbours is probed, and the lawful runs with the greatest likelihood are taken. The missing cells of
a number used to join the top interval, where risky applicants without an income met the richest. They now join the interval that is nearest in risk.

The first try was greedy: each refused level joined its nearer neighbour, round after round. That swept middling levels into the pool of safe ones. The table gives the information
value as a share of the best that lawful runs in the true order of risk allow, as the mean and the worst of 20 random books with 3 to 8 levels. The sites were simulated in NumPy.

| Rows at the lenders | Smallest host | Greedy by risk | Best runs |
|---|---|---|---|
| 4,000 | 0.81, 0.05 | 0.90, 0.56 | 0.93, 0.56 |
| 4,000 and 4,000 | 0.87, 0.00 | 0.86, 0.01 | 0.88, 0.01 |
| 20,000 and 4,000 | 0.76, 0.00 | 0.92, 0.31 | 0.99, 0.93 |

**Left.**
- Levels that have under 50 events even at the largest lender can be told apart only by their sizes. In the book with 0.01, that was all six.
- A level with under 50 *rows* at some lender is pooled by the partition, before any label is known. Pooling it by risk would give a histogram and a table of
  weights whose counts differ by those rows. Such a pool now joins the next level in order, and not the first, so that grade G meets F and not A.
  A pool with missing cells still joins the first: with different hosts in two cohorts, `psi` of `Job` was left with two bins.
- Across sites there is no probe, and no lender can be asked alone. Levels merge in their order there, with a warning.

**Tests.** `test_a_bin_that_is_refused_joins_its_neighbour_in_risk` and the two after it.
