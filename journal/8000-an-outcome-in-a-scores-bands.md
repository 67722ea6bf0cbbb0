# An outcome is counted in a score's bands, and a refused sum is estimated

Component: disclosure. Status: current.

**The problem.** After an ordinary month `cutoffs`, and a scorecard's `validate`, were refused (K70, [7950](7950-honest-work-after-the-new-rules.md)).
We repeated it on `rolling_book` at 250,000 rows: lenders of 80,000, 60,000, 30,000 and 12,500 loans, `bad` declared, a scorecard of six columns, and two months published. It had two causes.

1. A band of a score needed 50 *changed* defaults, and a view moves on with 50 to 105 in all. So there was one band. Even in December the smallest lender left three cut-offs, and none by `term`.
2. A site sums a score only if each of the model's own bins has 50 changed rows. A level with 0.5% of the loans has 8 to 20. That took the waves, the bands' mean scores, the expected loss and the predicted rate.
   It explains 7950's puzzle, that a logit on numbers was still validated, and its missing predicted rate in a monthly segment.

## The counts

| Option | Verdict |
|---|---|
| Hold a version until each band has 50 changed defaults | a year at 30,000 loans |
| Estimate the bands from the waves, as for a joined score | releases nothing new, but a scorecard has no waves either |
| Waive the 50 defaults only among changed rows | a second rule beside the outcome's, and no help by segment |
| **Count a declared outcome in a score's bands as in a stored column's bins** | chosen: six cut-offs after two months, and by `term` too |

Events pay for the bins of the stored columns, but nothing limits the number of models. Nor did the 50 defaults a band: two similar models part one row however large the band is, which is why these counts are blurred.
So the site applies the rule only to a script of its own library that declares `blurs bands`, which is `validate`, and only to a variable with coefficients that reads no outcome.
Our first test for a score, any number that is not stored, would have taken a fold or a ratio within a label for one, whose totals are exact.

A band may now have fewer events than the blur takes, so the blurred running total is kept rising.

**The first run failed as `NUMERICALLY_UNSTABLE`.** A count with a range check was left to the gate, which refused it. The site then remembered that shape as admitted to the gate, so later counts never reached the certified groups.
Our guess, that the thorough check moves the edges, was wrong. A certified count now takes its range check, and the special case is gone.

## The sums

We did not relax cause 2. Under a model with a thin bin, `sum(amount * score)` less a multiple of `sum(amount)` is that bin's amount, and no declaration covers amounts.
The library instead writes the rows in the score's finest bands, which `psi` already gives, and the client interpolates normal log-odds between the edges.

| Figure | Against pandas | Stated bound |
|---|---|---|
| Expected loss at six cut-offs, with and without `exposure` | within 0.8% | 30 to 100% of it with `exposure` |
| Predicted rate of a quarter, for a scorecard of three columns | 3.5% high | in `reason` |
| AUC, by chords | 0.7120 for 0.7182 | 0.640 to 0.784 |

Chords would show a fall of 0.006 in a model that has not changed, so the ROC curve is now binormal between edges. On drawn scores of 200,000 rows in seven bands:

| Scores | True | Chords | Binormal |
|---|---|---|---|
| Normal | 0.7595 | 0.7523 | 0.7593 |
| Twice as steep | 0.8880 | 0.8575 | 0.8890 |
| Skewed | 0.7595 | 0.7530 | 0.7595 |
| Six values, in five bands not marked as tied | 0.7136 | 0.6998 | 0.7310 |

**Open.** The AUC's bounds stay wide, so `compare` tells two such scorecards apart no longer. Log loss, Brier score and calibration's `predicted` are NaN. Without a declaration there is still no cut-off after a month.
Scoring by the model's bins merged to today's certified ones would give waves, but of another model, and with no bound.
