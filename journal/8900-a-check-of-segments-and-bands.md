# A check of the rules for segments and for a score's bands

Component: disclosure. Status: record.

[8100](8100-a-version-serves-some-cuts.md), [8000](8000-an-outcome-in-a-scores-bands.md) and [8001](8001-rare-levels-have-one-host.md) were tried by a reader who wrote none of them.

## A wrong answer: the last segment was open

`monitor` and `cutoffs` end their table at the last cut with rows, and gave that line the filter `month >= 2`. While a view had one version, no later row could be in it.
Now `month >= 3` may be answered from December, where it has no rows, and `month >= 2` from January, where month 3 is pooled with month 2. On a cluster the line for month 2 had 6,393 rows for 6,363.
It takes a new month that no lender serves, such as one with under 50 loans, or for `cutoffs` one with a few early defaults.

The line now ends at the next declared cut, so it reads a version that serves both its ends. And `cutoffs` named only its oldest date, so it now dates each segment. `test_dated_segments.py` has both.

**Left.** The search for the last cut takes "no rows beyond" to be monotone, which it no longer is. A month that is not served can hide a later one that is. The table then lacks a line, but has no wrong one. This was found by reading only.

## Subtracting versions gave nothing

Sixteen drawn histories of five versions went through the real store and part rule, with appends, matured flags, departures and six erasures. In each step a segment changed in no row, in one row of a bin, everywhere but that bin, or everywhere.
Every run of months was asked for an amount: in all, in the bin, of the defaults, and in the bin beside a second declared column. Of 3,232 sums 2,144 were released, 204 of them from a version that serves only some cuts.
Each equalled the sum of its version's rows, and no two or three of one term differed by under five rows. That is a small sample, and it was not shown to find a planted fault.

By reading, three routes remain, all within what the security page admits:

- A bin has no cover. With versions that serve `A | B C`, `A B | C` and `A | B | C`, the sum `B₃ - AB₂ + A₁` rests on few rows if that bin of A hardly changes in the first step, nor that of B in the second.
- A count with `newest`, less a later count, can show that one borrower has left a bin. The part has 50 other changed rows, so it does not say who.
- Without a declared outcome, a version that waits serves no cuts and is dropped, so later bins are not compared with it.

Not tried: `newest` against a running site, approved scripts' pinning beyond reading it, folds, partners, and a change of the declared cuts.

## The edges of bands are not blurred (X19)

`validate` joins a band without defaults to its neighbour, by the exact counts. Two books that differ in which of two borrowers defaulted so get different edges, and the missing edge clears 500 borrowers for certain.
Without the declaration an outer band with one default and one with none both lose their edge.

On the engine, with 3,500 loans and 102 defaults, 20 ridge models of three columns put 563 borrowers in a band without defaults, and 60 models 869. These are counted from the true rows, so they bound what an analyst can infer.
Without the declaration the site counts 241 and 666 in such bands, but the library hides the outer ones from the analyst.

| Mend, by reasoning only | Verdict |
|---|---|
| Join bands by their blurred counts | the site's list still shows it, since only a stretch without defaults is divided beyond `bins` |
| Keep empty bands | the same, and weaker where nothing is declared |
| Three defaults in each band of each part | clears nobody for certain, but takes the cut-offs by segment that 8000 was for |

**The blur can be averaged.** This is a model in NumPy: 3,500 rows, 105 defaults and 39 known columns. Each score has random weights on four columns, and the noise is the library's. A ridge solve ranks the rows, and the table has the share of defaults among the first 105.

| Models | Declared: seven edges | Not declared: one edge |
|---|---|---|
| 10 | 16% | 6% |
| 100 | 53% | 18% |
| 1,000 | 100% | 62% |

An analyst cannot type weights in, so real fits may need more models. The page on outcomes said that the blur keeps a borrower's outcome, and now gives these figures. Only a budget of models would close this.

**Nothing passed for a score,** by reading. Labels, cohorts and folds have no product beneath them, a score that reads the outcome is none, and the outcome as `exposure` is blurred.
A model of one number is no score either: on the interpreter its bands still needed 50 defaults each. That only costs bands.
Where nothing is declared, `spread` and `cells` give the counts that `psi` gave. Exposures now leave where the expected loss is refused, under the same checks and blur.

## The rare level's host is new against 0.3.0 (X20)

That release's `LevelSet.poolOf` has the rule that 8001 replaced. So an upgrade did not change the pools before, and now does.
With one boat, 0.3.0 sums boats and flats, and this release sums the flats alone. The difference is that borrower's income, exactly.

Going back is one line of `Codes.pool`, but brings back the chained levels of 8001. So it is a known issue. The changelog's step was too weak, since a view that waits serves the old rows under the new pools. It now asks for every view.

## The tests that those changes altered

- `test_an_index_that_is_refused…` has another column, since `home` is no longer refused, and looks for the reason anywhere and not first. So it would now pass if the score's own index were refused too. The default rate is held as strictly.
- `test_the_new_month_can_be_monitored` asked that the whole view move on. It now asks that of the rows alone, and takes the default rate's date from the answer. That is less, and is what 8100 promises.
- The cut-offs' test is stricter: it has a harder model, and compares each figure with pandas'.
