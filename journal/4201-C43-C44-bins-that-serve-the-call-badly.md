# C43, C44: Bins that serve the call badly

Component: library. Status: current.

**Found by** an independent model-run test of the clients. Both stay open, and no code was tried: each changes the bins of many calls, and too little time was left to test that.

**C43.** `means` of a default flag and an income with 4% gaps, by grade, gave the bin `A | B | E | F`. `binsForMean` merges the levels once for each flag, by that flag's rate, which for random gaps is noise. `commonBins` then joins all that overlap.
Merging for every flag by the first one's risk would mend it. But a flag's bins must still only divide those that `woe` counts, or the two could differ by a few events.

**C44.** A utilization with 70% of its rows at 1 had no median. By a reading of the code, the fixed tree refuses the edges just under 1, and the rows between them are countable together, so `withMode` finds no mode. The bin is open-ended, and so has no estimate.
The probes have found that no row is over 1. Using that for every open end would also give estimates that are off by a power of ten, so it needs a limit on the width.

**Tests.** `test_coarse_bins.py`. Both are expected to fail.
