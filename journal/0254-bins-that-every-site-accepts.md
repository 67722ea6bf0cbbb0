# Bins that every site accepts

Component: library. Status: superseded by [6500](6500-the-library-reads-certified-bins.md).

**Problem.** Quantiles, weights of evidence, calibration, AUC and PSI all need counts in bins, and the smallest lender refuses any bin in which it has 1 to 49
rows. The obvious loop is to ask for counts, merge whatever was refused, and ask again. But each attempt that passes is a release. Counts at edges 30 and 31, from two
attempts or two calls, differ by the few borrowers between them. The tools would then be a differencing attack that every analyst runs by accident.

| Option | Verdict |
|---|---|
| Count, merge and count again | releases counts that differ by a few rows |
| Signed labels or smooth steps, to which every row contributes | passes the gate by going around it |
| The sites merge the bins | a new kind of release, and more for a lender to review. They would also have to agree with each other |
| Edges from a model of the distribution, such as a normal law | fails on spikes and long tails, which credit data are full of |
| Try bins without counting them, and only ever divide a bin that was counted | chosen |

**A probe** is `ifRefused(max(indicator), NaN)`. The gate judges the indicator as it would for a count, but what leaves is one bit. The client cuts a range into
at most ten parts at round numbers, probes every run of adjacent parts, and takes the finest sequence of lawful runs. Only then does it count them, and go on within each.
Depth is at most eight, and no bin is divided below about 1/128 of the rows. Nothing here is trusted: it is all DML.

**One partition for every purpose.** The bins depend on the cohort and the column alone. `bins=7` and `bins=10` are two groupings of the same fine bins, made in the client.
With a label, the fine bins are merged once more until both classes pass. Winsorising clips only at such an edge, since a clip of three rows gives away their sum.
`test_no_two_counts_of_a_column_differ_by_a_few_rows_at_a_lender` intersects the bins of ten calls, and finds no piece under 50 rows at any lender.

**Across sites** there is no probe, since a maximum is not a product. The client asks for the events in 20 bins by a masked product, and on a refusal merges them to two thirds as
many. Only the first that passes is counted.

**Costs.** `describe` of 14 columns took 4 s on 2 million rows at 14 lenders, and the information values of 13 took 16 s, on a machine that was busy with other work. The
tutorial leaves 144,534 lines in the smallest lender's log, of which 25,181 are refusals. Each probe is an aggregate of its own, so 400 columns took 84 s to describe.

**Many levels.** With 688 levels, the pool of rare ones was spelled out once for each level that it might join, and the script passed its size limit. Candidates are now tried ten at a
time, and consecutive codes are tested as a range.

**Not covered.** Two cohorts have two partitions, and the difference of their counts can be small. `docs/security.md` concedes it.

**A mean that is withheld.** Where a lender has a few missing cells, their count may not leave. The sum could, but a mean would then give the count. So `describe` withholds both,
and an estimator fills with the median.

**Cross-validation** runs its folds as jobs side by side, and relies on the sites' shared scan. Five fits on 2 million rows read 2.3 GB at the largest lender that way, and
4.9 GB one after another; on 200,000 rows, 0.30 and 0.53 GB. Folds fall out of step, so that is short of the factor of five that a `parfor` in one script aims for.
