# The masked product on the stand-in

Component: joins. Status: record.

**Problem.** `0005` allows a first joined job 1.5 times the wire time of its masked bytes. Three parties must each do 3.4e10
multiplications modulo 2^128 in those 108 s, and every megabyte must be on disk in the boundary log before it goes.

**Arithmetic.** One block of 160 rows by 401 and 41 columns (`RingBenchmark`'s two methods, by thread CPU time), in ns a term:

| | AVX-512 | AVX2 |
|---|---|---|
| All scalar, with a carry for each term | 2.16 | 2.13 |
| Three multiplications in vectors, carries from the sum of the upper halves. **Chosen.** | 1.19 | 1.66 |

That is about 40 CPU-seconds for each party, so the link is the limit.

**Measured** with `python3 -m verification.joined`: 2.1 million rows, 360 of the lenders' columns, 80 ms and 1 Gbps, one
fresh cluster, in this order. One run, on a machine whose load from other work was 120 to 240.

| Model | Partners | Seconds | Masked bytes on the busiest link | Over their wire time | Error |
|---|---|---|---|---|---|
| CG | 1 | 113.7 | 12.2 GB | 1.16 | 1.3e-12 |
| CG, another penalty | 1 | 0.45 | none | | 1.3e-12 |
| PCA | 1 | 0.88 | none | | 2.3e-15 |
| CG, twice, and PCA | 0 | 1.64, 0.64, 0.37 | none | | 1.7e-12 |
| PCA | 3 | 131.4 | 14.9 GB | 1.10 | 3.5e-15 |
| CG, which adds only Z'y | 3 | 13.2 | 1.4 GB | 1.20 | 2.2e-12 |
| CG and PCA again | 3 | 0.53, 0.72 | none | | 1.8e-12 |

**The burst during a build.** The 200 jobs had a p99 of 165 s alone, and 137 s during a build, which itself took 136 s. None
failed. The other load fell from about 190 to 70 between the two, and the scan had a slow kernel at that commit. So this shows
only that neither starves. What a build costs the burst is still to be measured on a quiet machine.

**Small data misses the mark when cold.** At 210,000 rows the wire time is 9.8 s. The first job took 15.0 s (1.54), and a
further build on the warm cluster 11.0 s (1.14). The rest is the JIT, and Z'y, which CG asks for a round before X'Z.
Confined to eight crowded cores, the first version took 2.0 to 3.4 times the wire time.

**Weights are dear.** Under a lender's weight the partner sends 861 columns, and works each out in every pass. At 210,000
rows on those eight cores it took 115 s, against 25 s of wire time. By the estimate its buffers cannot hold all 14 lenders at once, so such
builds now queue at the coordinator. That has not been timed again.

**Since,** at `5575030` on one virtual machine of 8 cores. The burst of 200, with its tables built and 100 iterations, had a p99 of 144.8 s alone and 155.7 s during a build. That build
took 168 s, and was over when the burst ended. Two earlier runs on another such machine gave 132.5 and 132.1 s (`ed37fa8`), and
163.3 and 188.9 s (`c5783e1`). So a build cost the burst 8%, nothing and 16%. Like bursts on one of these machines differ by as
much (`0184`), so single runs cannot say more.
