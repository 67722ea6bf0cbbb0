# I5: summary lines became loans, and a loan was dropped as a total

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** `Average` above `Total` gave 2,001 rows for 2,000. A last loan that began with the level `Lump sum` was dropped. Unlabelled subtotals among round amounts were rows (L16).

**Cause.** One column within 0.1% proved a total, whatever the others said, and before the key or the level was looked at. `Average` was known only in the last line. A subtotal had to be proved, since an owner had no way to answer a false alarm but a key.

**Fix.** The owner can state `rows`. It is checked, it holds for one version, and it settles every such doubt. So a doubt can be a refusal:

- `LabelledLines` drops only a last line without key or level in which every number is its column's sum, to the digits shown. Other labelled lines are refused.
- `LastRows` refuses a keyless closing line of sums or means, under any label and in Parquet.
- `LargestCells` refuses a keyless column whose largest cells are exact sums of ten or more neighbours, if they are three times all the rest or unlikely at 0.3% a file.

**Test.** `EachRowOnceTest`, and `SubtotalsTest.twoSubtotalsAmongRoundAmountsStopTheImport`, which was expected to fail.

**Cost.** A `Total` line with an average in its column of rates is now refused. Some honest keyless files need `rows`: 7 of 2,700 random ones with four columns of nine kinds, all 7 among the 300 of lognormal multiples of 500. Unlabelled subtotals of round amounts that do not stand out so far still pass.

**Tried, or turned down.** Refusing every exact run of ten terms would close L16, but among skewed multiples of 500 a large loan is such a sum a few times in a hundred, so that most large honest files would need a setting. That is an estimate, and the rule was not built. A first version asked only for twice the rest, counted small integers as amounts, and refused 38 of the 2,700.
