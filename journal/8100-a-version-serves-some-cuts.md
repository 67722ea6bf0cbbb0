# A version serves some of a view's cuts

Component: store. Status: current.

**The problem (K71).** A view moved to a new version only if every segment had 50 changed defaults. A past quarter of a lender with 80,000 loans has 1 to 6 in two months ([7950](7950-honest-work-after-the-new-rules.md)), so `monitor` by date never showed a new month.

The new month cannot simply be served. This month's book, less the new loans and last month's book, is the loans that left or defaulted ([7100](7100-an-attack-on-the-rules-for-versions.md)). So the *rest* of the book must have changed enough, in total and in each bin.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| A stitched table, with each segment's rows from its own version | Any cohort takes one job. But a result has no one date, a partner needs a range for it, and the check of a month against the rest needs the departures of that month for ever |
| Freeze the old rows, and add the arrivals | The default rate is diluted, and repaid loans stay |
| Serve all segments to jobs that read no outcome | A past quarter has 100 departures a month, which leaves every segment two bins |
| Serve a new segment only, on the whole book's last step | Sound and small. But no segment ever gathers its defaults, and yearly views, which did advance, would stop |
| **A version serves a subset of the cuts, and pools the segments between them** | Chosen. It stores no new rows, and every check works as under a coarser policy |

## The rule

For each earlier version that is held, the parts that *both* versions tell apart must have changed enough between them. The whole book against its last version, and a whole view against its own, are two cases of it.
A version whose parts a newer one divides further is passed over. Each other one leaves a *comparison*, with its copies of departed rows, and each job is judged in all of them (`ServedParts`). Totals still need cover, which `CoverRule` finds for the pooled groups.

A job pins the newest version that serves the cuts at which its filter changes its value. So a result has one true date at each site.

- **A cut beyond a version's last row was served by its whole book.** This was a gap before: when a view that had waited moved on with a new segment, a bin of the rest was compared only with the view's old version. `SegmentsAloneTest` has the case.
- **A quarter's second month has about five defaults,** so it cannot be summed, and neither could a real month with an early default. Such cuts are served for counts that read no outcome, to `count` and `psi` with `newest`. They need changed rows, but no cover. Later sums are not compared with them, or a growing segment would never gather its defaults. So a later count by bin can differ from one by a few rows.
- **An index needs two versions.** `psi` counts the baseline in one job and hands its bins to the other, where no given number meets the rows. An explicit `psi` of two filters still reads one version.

## Wrong guesses

| Guess | What happened |
|---|---|
| The cuts that a filter names will do | `monitor` joins `where` to each segment's filter, so every job named an old cut and saw no new rows |
| A list of bins may follow the finest comparison alone | The count was then refused in a coarser, newer one. Lists now keep the edges that all allow. Counts of an outcome had skipped the whole book beside a view altogether, and no longer do |
| A month's departures count towards its next version | All its rows were "the newest" of the version that first served it, so none counted. They do now, if the segment is judged alone and had too few older rows for a sum. "None" was not enough, since a few new loans are taken for old ones by chance |
| Any rule would reopen a view that an erasure had closed | It was compared with the last version only, so it never gathered anything. The erasure's version now stays as its start |
| `monitor` could show a new month | It failed on a segment without defaults. So did `cutoffs` by date, which now leaves it out |

## What it gives and costs

`test_rolling_segments.py` rolls lenders of 80,000 and 60,000 loans through four months, by month and by quarter. Before, no line had a new loan. Now each month's rows and three indices are there at once, and equal pandas' for their dates.
`DrawnHistoriesTest` searches 30 more hostile histories, with every served cut, for a combination of totals on under three rows.

- A site keeps up to one version a month until the whole view moves on, and a publication compares the new rows with each. That was not timed. A lender whose segments all change enough each month keeps one.
- Segments that move at their own pace make it rarer that all move together, which a join with a filter on that column needs.
- A month's default rate stays that of its first version until 50 of its defaults have changed. `reason` says so.
- Cover is a lower bound. It finds a segment's defaults of earlier months only beside others that have since been in the same groups. With 20 a month for three months it found 19, since the old loans had moved on alone meanwhile. So a small month can wait much longer than its count suggests.

## Erasure

An exact answer after an erasure, less the one before, is the erased row, so a view without other changes must close. Withholding further rows as cover would make the answers those of no book that the owner has.
But it closes more than it must (K76): the site is not told which of the missing rows are erased, so it may keep a copy of none, and it deletes the older versions whole. The cure is a list of erased keys.

The caches of summaries, tables and samples hold some rows' own cells. All are now emptied at an erasure, and a build that began before it is not kept.
