# C33: A mode that hidden rows outnumber

**Found by** an independent model-run test of monthly monitoring under the library's policy.

**How it showed.** A month was appended with 80% of its rates at 9.9, and about twenty lower ones at each lender. All three quartiles of the whole book became 9.9, for 4.21, 6.37 and 8.53, and so did the median's fill.
Between two such segments `psi` gave 0.001, with no warning, where it is 2.6.

**Cause.** A bin was taken to be mostly one value if the rows beside that value could not be counted. Since sums are judged in each part, that is also so when those rows are few in one part and most of the bin in all.

**Fix.** For a bin with over a quarter of the rows, `withSureMode` asks each lender whether it has enough such rows as a whole. If one has, quantiles and `psi` use no mode there. The quartiles are then withheld, and the fill is refused.
`psi` refuses a small index if a quarter of both cohorts lies in a bin that is nearly one value in only one of them.

**What failed.** Doubting every bin's mode turned the tutorial's exact medians, 125 and 1,000, into 123.1 and 979.4. So a smaller bin keeps its mode, which may be wrong within the stated bounds.

**Set aside.** Dropping the mode in the partition itself. The guards of sums read it to merge bins before a site would refuse them.

**Cost.** A quantile that was right by luck is now withheld too, as for a count that is 0 in nearly all rows but has a few other values in one segment. One more round trip where a bin has a mode.

**Tests.** `test_hidden_rows.py`. Both first scripts pass on real processes.
