# Why a solver made hundreds of passes, and why one repeated its trips

Component: accuracy. Status: current.

**The problem.** One solver of the burst made 224 passes at the smallest lender, and another 625 ([6002](6002-where-the-time-goes.md)). A third took three times its round trips.
All 80 solvers of seed 81202 were put to the two smallest lenders, of 4,200 and 8,400 rows, with a line for each product that a sample did not clear.

## The passes

Nearly all were one job's, and one column's: an amount in 114 of 4,200 rows, with one of 36,000 and none other over 10,400.
A product is cleared from a sample and a bound on the unseen rows. That bound was 20 to 200 times the two largest real terms. The sample grew until it held the whole table, **and the bound was still added,** though no row was unseen.

It is now zero there. That job makes 9 passes, where over half of its 178 products took one. The 625 were of another seed, which was not run again.
A lender with more rows than a sample holds, 16,384, still depends on the bound. A column's squares less the sample's would tighten it, and that was not built.

## The repeated trips

A solver starts again with tables of its own if the shared table's errors are too large for the tolerance. Most of those errors came from the moved mean, which was bounded as if it could differ in each row.
But a shift adds the same to every cell, so its effect on a product follows from the columns' sums, and for centred columns it is next to nothing.

| Estimated error, solvers on logarithms | Job 6 | 69 | 191 | 22 |
|---|---|---|---|---|
| The shift by its bound | 5.3e-10 | 2.7e-10 | 2.5e-10 | 2.3e-10 |
| Exactly | 1.7e-10 | 1.8e-10 | 1.9e-10 | 2.2e-10 |

Job 6 was the worst of the 80. None of them repeated its trips at these two lenders, so the gain is margin, and the case of seed 81103 was not run again.

## Not built

**Asking only the sites that withhold a cell.** I counted the pairs of columns that share 1 to 49 rows, for eight solvers at all 14 lenders. In five of them every lender has such a pair, and in the others 9, 3 and none.
The larger lenders only have other rare pairs. It would spare few products and no round trip, and the centre would hold a further table for each job.

**A cheaper leader.** No method has over 4% of its samples. The five runs take 55%, the two replays with ranges 22%, and the link 9%.
