# Groups are certified by a survey, when a job first asks

Component: disclosure. Status: current.

**Problem.** The library found its bins by trial and refusal, 250 round trips for the information values of 25 columns. Each trial edge was judged by a reading of its own, outside the scan.
[5005](5005-the-certificate.md) agreed on one certificate for each version. This entry says where the build departs from it, and why.

## What was built

A `GroupedVariable` is a variable, a way of dividing the rows, and the classes to be counted. Two scan consumers count its histogram in each part and batch. `Certification` turns that into `CertifiedGroups`:
the groups to list, a verdict on every edge of the grid, the pools of levels, and the fill. The histogram is then dropped.
The library's edges and levels are looked up in it. `SplitTally`, which read the rows for each edge, is deleted, and so are the two kinds of probe that the search needed.

The rule for an edge is the old one, word for word. That made the switch safe: **the old library, with all its probes, passed its 40 tests against the new lookup,** `LibraryDifferencesTest` among them, before the new library was merged.

## Departures

| 5005 said | Built | Why |
|---|---|---|
| All columns, at publication | The columns that a job asks for, at its first step | A cohort may test any combination of declared columns and folds, and a label may be any flag. They cannot be listed beforehand. Scores and ratios need the same code anyway |
| One pass, on the fixed tree | A sample first, then the counts | A fixed resolution fails either for dates and large offsets, or for heavy tails with special codes. Refining by digits takes up to six passes. The sample is the 8,192 rows of lowest hash, so threads and workers find the same one. It computes only the tiles that have a candidate |
| Counts add on an append | The new version is surveyed again | Counts add only on the same grid. The old grid has no edges among new dates. A grid that grows from the cached one would depend on whether the cache was lost, and a repeated job would get other bins. The price is two shared passes a month |
| The counts are kept | Only what follows from them | By arithmetic, a column in 5 folds, 4 segments and 12 batches with a label has 2.7 MB of counts. Its verdicts take about 20 kB |
| An edge is looked up, with no row read | One that lies inside a cell of the grid gets a survey of its own | At first it was refused. That stopped the test `label < 0`, and would have stopped saved models |
| Pairs of bins are certified too | They are judged at first use, and remembered | See below |

**A label's classes must allow an edge as all rows do,** with enough in both halves of its range. Taking edges greedily gives a few more bins. But two cohorts' lists could then be three defaults apart, which is V6 between cohorts.
Where any script is admitted that protects nothing, so there the edges are greedy.

**A list is tried before it leaves.** An edge can be lawful alone and still nearly repeat another column's group. So the site puts a made-up sum by each edge through its own checks, and drops those that fail.
The list and the later verdict then cannot disagree, since one piece of code gives both. Each trial is compared with every earlier column, so such lists stop at 64 bins.

## What was not reached

The aim was a `site.policy` of under 4,000 lines. **It grew.** The count that settled it: 2,700 of its 7,526 lines are no part of the rule, but the policy file, arguments, shapes and kept recipes.
About 3,900 more judge pairs: an amount in a bin, two bins in a Hessian, an edge beside another column's groups. Tests of real leaks pin each of them. These ways to replace them were worked out, and not built:

| Option | Why not |
|---|---|
| Bitmaps for every pair of bins | 400 columns of 16 bins have 20 million pairs: 160 MB a part, and 320,000 operations a row. It also misses an amount with one value in all but one row of a bin |
| Count every asked pair in a whole pass | A table of 400 columns has 160,000 such questions, each with up to 900 bytes in each part and batch. That is many passes, where reading back from the end settles nearly all in a few blocks |
| A least cut in each two columns' table of bins | It is one rule for edges, bands and unions of levels, and would end X7. But it needs every other column certified first, and does not see the unlisted cuts of approved scripts. It is the best next step |
| Move files to another package | The number would fall, and a reviewer would read the same code |

So the backward reader stays for pairs. The two things that always took it to the first row, the counts of pairs of sets and the search for codes, are now passes of the shared scan.
It can still read a whole table on one thread: for a set that turns out thin, and for two columns that are the same throughout.
