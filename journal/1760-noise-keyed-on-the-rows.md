# Noise that is keyed on the rows

Component: disclosure. Status: current.

**Problem.** Two models with near penalties put a validation's edge on either side of one row, and the two tables then give its label: 29 labels in 37 jobs ([1665](1665-what-the-librarys-answers-give-away.md)).
Fits must stay exact, and a call must give the same answer whatever ran before. Only the last option was built.

| Option | Verdict |
|---|---|
| A fixed ladder of edges | The edges were round already. The penalty slides the scores under them |
| Edges moved by a secret | Nobody can aim, but each job still gives exact running totals at random ranks. Some hundreds give every label in the order of a column |
| Round the counts to ten | A row shows one time in ten, and then for certain |
| Noise keyed on the model | Many models have the same rows under an edge, and their mean is the true count |
| Noise keyed on a sum of the rows' random folds | A true fingerprint of the set, but of a few bits only, which a chain of near sets gives away. It also costs an aggregate |
| Noise keyed on a secret and the exact totals | Chosen. It is the cell key method of the census offices, with the totals standing in for the set |

The noise goes on each class's running total at each edge, so the totals stay exact and errors do not add up along a ROC curve. It is a sum of four uniform numbers, with a deviation of 3 rows and a limit of 11,
so that the bounds on the AUC and KS can be widened and stay certain. A bin has at least 50 rows of each class, so none goes negative. No round trip was added for the counts of an unweighted validation.

In the test, six models on 9,000 rows have 16 pairs of edges that part one row. Without the blur all 16 gave the right label. With it, one pair's estimate has a deviation of over 4, against a signal of 1.

**Means needed more.** If a bin's mean score is keyed on its rows alone, two models with the same rows get the same noise, and their difference is the bin's exact income. So a figure's own rough value is a key too,
and the result is rounded.

**The secret** is a hash of the sites' key digests, which the coordinators have and no analyst sees. So it needs no new key, is the same under every leader, and comes back in a repeat. Only the library's texts are given it:
`explain` runs any script without a site, and `stop` would print it.

**Left exact:** log loss, Brier score and squared error. They have no edge. They do single out a rare value, but so does an exact probit ([1762](1762-what-exact-answers-leave-open.md)), so blurring them would cost digits and close nothing.

**A weakness of totals as keys.** Two different sets with the same rows and events get the same noise. Whoever can swap one borrower for another under an edge learns whether their labels agree.
