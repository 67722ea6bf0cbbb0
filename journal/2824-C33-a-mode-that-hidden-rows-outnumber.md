# C33: A mode that hidden rows outnumber

Component: library. Status: current.

**Found by** an independent model-run test of monthly monitoring under the library's policy.

**How it showed.** A month was appended with 80% of its rates at 9.9, and about twenty lower ones at each lender. All three quartiles of the whole book became 9.9, for 4.21, 6.37 and 8.53, and so did the median's fill.
Between two such segments `psi` gave 0.001, with no warning, where it is 2.6.

**Cause.** A bin was taken to be mostly one value if the rows beside that value could not be counted. Since sums are judged in each part, that is also so when those rows are few in one part and most of the bin in all.

**Fix.** For a bin with over a quarter of the rows, `withSureMode` asks each lender whether such rows are about a third of the bin, by a probe of one fold. If so, quantiles and `psi` use no mode there. The quartiles are then withheld, and the fill is refused.
`psi` refuses a small index if a quarter of both cohorts lies in a bin that is nearly one value in only one of them.

**What failed.** Doubting every bin's mode turned the tutorial's exact medians, 125 and 1,000, into 123.1 and 979.4. So a smaller bin keeps its mode, which may be wrong within the stated bounds.
Asking only for 50 such rows refused the index of a stable column with one rare value, as an independent model-run attempt found.
Asking for a tenth withheld the median of a flag that is true in 90% of rows, in one run of `test_guards_refuse.py` and not in another, since each cluster has other folds. Near a third the folds still decide, between an estimate and none.

**What remains.** That attempt also got 0.007 for 0.66 from a bin of 23%, and 0.11 for 3.3 where the index was not small. A lower bar would refuse stable amounts that heap. The first has a marked test.

A later test of the clients met the opposite fault. With 25 to 45% of a large bin on one side of its mode, each cohort's fold decides alone, and `psi` takes a disagreement for a shift: 8 of 30 calls on alike cohorts were refused. That has no marked test, since it comes and goes with the folds.
Both want two samples with a gap between them, so that one cohort is surely near its mode and the other surely not. That was not tried.

**Set aside.** Dropping the mode in the partition itself. The guards of sums read it to merge bins before a site would refuse them.

**Cost.** A quantile that was right by luck can now be withheld too. One more round trip where a large bin has a mode.

**Tests.** `test_hidden_rows.py`. Both first scripts pass on real processes.
