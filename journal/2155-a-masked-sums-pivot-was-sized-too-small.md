# A masked sum's pivot was sized too small

Component: joins. Status: current.

**Found by** an independent model-run test of products across sites, as a lead. No wrong answer has been shown: on 300,000 rows the sites refused every case that cancelled enough.

**Cause.** Where only a weight lies at the partner, `Reading.ColumnProducts` adds each column's pivot back, times the total weight. It gave that term the size of one with random signs, which is too small by the root of the rows.

**Fix.** The term has its own size. On a group of loans near 7,000 among others near 250,000, a cell's estimate went from 2e-14 to 6e-13.

**Cost.** None measured.

**Test.** `ReadingTest`.
