# One lender of 16 threads, which reads from its disk

Component: benchmark. Status: record.

**The question.** The full size is projected from lenders that share one machine, have at most 504,000 rows and 2 GiB, and find their tables in the page cache.
Does the cost of a row hold at a lender with 16 threads and 16 GiB to itself, when each pass must read the table from the disk?

One further machine answers it: 16 threads for the lender, and 16 for the coordinators and the analysts.

**The answer.** For most jobs it holds: **196 of the burst's 200 ended within 460 s, at no more than 3,000 µs a row.** The disk was no limit. But **three solvers fell to a pass in each iteration, and had not ended after 1,227 s.**

## The run

One run of `5951f8232`, on an AMD EPYC with AVX-512. The tape's 2.1 million rows of seed 98801 lay at one lender, under approvals, behind 80 ms. Its table had 0.8 GB.
A table beyond 16 GiB would need 40 million rows, whose answers no one machine could check. So one line of `PageCachePolicy` was changed to leave the page cache nothing, which is the path of such a table. The kernel counted 147 GB read.

| | |
|---|---|
| Completed and right | 197, the worst off by 5.6e-11. The last of them took 537 s |
| Median wait; last PCA; last descent | 325 s; 305 s; 460 s |
| The pooled batch, on all 32 cores | 231 s |
| The lender's busy cores until 90% of the jobs had ended | 13.6, with 0% of the time spent waiting for the disk |
| Its CPU to 460 s, derived from that | about 6,250 s, or 3,000 µs a row, with the three solvers' share until then |
| Its CPU until those three were cancelled | 16,751 s, and 182 passes |

At that rate 504 million rows take **31 hours** for those 196 jobs: 460 s times 240. Whatever a site keeps for each row fitted in memory here, and would not there.

## The three solvers

All are ridges by conjugate gradient on some 350 logarithms, with a small penalty. With a tolerance of 1e-6 each ends in three seconds on a warm site, with estimates of 9.4e-10, 1.3e-8 and 2.1e-9.
So the check cannot vouch for 1e-9 from X'X, and the job starts again as written. Each iteration then takes a pass of about ten seconds, much of it in the perturbed rows' `Perturbation.lowestBit`.
It is not known whether they would then have been returned, nor why the first falls back with an estimate just under the tolerance.

The code from before [8200](8200-products-from-the-span.md) and [8300](8300-one-reader-for-wide-curves.md) does the same with all three. No burst on 14 lenders has shown it.
At full size such a job would take weeks, and end at its limit of 48 hours. The next step is to find why their estimates are so far above the real errors of their neighbours.
