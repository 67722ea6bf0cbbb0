# The pages on internals and fault tests, in plain words

Component: testing. Status: record.

Nine pages named every class and special case, in words of our own. They now say what happens, with one example, and leave the rest to the code.
`git show 46e00e1b4:docs/PAGE.md` has each old page in full.

| Page | Words before | After |
|---|---|---|
| accuracy | 4000 | 1690 |
| rewrites | 2158 | 1240 |
| architecture | 1816 | 1078 |
| planner | 1361 | 821 |
| recovery | 1184 | 768 |
| loops | 1035 | 806 |
| verification | 2783 | 1111 |
| simulation | 587 | 257 |
| glossary | 999 | 756 |

Most are over their budgets, since each rewrite's condition, each claim's name, the proof and what the check can miss had to stay.
One statement was wrong: CI runs 15 fault scenarios, not 14. On under 16 cores `bin/test faults` runs three, which the page did not say.

## What left the manual

These still hold. Class comments have many of them too; they were not compared one by one.

**Perturbed runs.** Sums over rows move by 1 to 2 last places of the sites' shares (three times that for a plain sum), library functions by 1 to 4, and a solver's input by one.
Counts, extremes and other IEEE operations within a row are left alone. An error is a function of the value, so X'X stays symmetric. Runs come in mirrored pairs.
Runs share no X'X or sums under 17 columns (16 for sums), under a weight that is no mask, if a column is more than a formula of exact values with one last library function that is then capped, filled, shifted and scaled,
if its errors are over 2^-36 of its spread or that spread is unknown, or in the thorough check.

**Further signs of luck.** An infinite aggregate, or a centred aggregate that moves with its mean, starts the thorough check. A clamp in a loop within eight times its drift gets one more run.
Runs that part and meet become 8, or 32 if the script took at most 6 round trips; a converged conjugate gradient needs 8, or 4 if it asks the sites each time. A loop on an X'X at the sites starts two more runs at once.

**Intervals.** An aggregate's is 32 times what the runs moved it, since no site tells a width. A loop cuts a carried value's back to 2^-44 of it, and forgets a kink under 1e-11.
Sites check an expression that rests on earlier iterations in four of them (poles in the first), and in all if that finds a kink. Those with a jump or a cancelling pole are checked until their broadcast values settle.
Whole sums count as rounded unless the sites confirm them, in up to 16 round trips. The last-resort proof claims aggregates to 2^-37, and widens a refused claim up to three times.
The misses stay because wider intervals, or following every tie, would refuse exact and ordinary fits.

**Rewrites' thresholds.** Fused coefficients keep 2^-16 of the largest that went into them, none is below 2^-600, and each keeps 2^-6 of its peak, or 2^-16 while X is at most 2^10.
`HoistGram` disturbs the runs once a row's terms exceed 2^16 times the result's spread. Moving pivots, or correcting a shared table, must keep an eighth of a cell whose terms have one sign, and 2^-16 of any other.

**Planner.** Values made on one line share their `rows` choice, as do all that could be fused. Beyond 64 MiB of expressions they are fused or kept without a comparison. A job's own X'X at a site takes 9 MB at 350 columns.
A plan depends only on the script, its arguments, the catalog, the forcing and the recorded conditions, which is why a new leader asks the same questions.

**Scan.** Light, young jobs may take three quarters of the threads' time, and each further level three quarters of the rest. A block stays plain if compression would save under a quarter. A spare thread serves other passes while one block takes over a second.

**Recovery.** Replies are committed twice a second. From its third attempt a job stores a piece even while it waits to pin. `TermOffsets` mends a fence that a lost ledger's clock left too high. At most a third of a slow site's jobs give way in a second.

**Loops.** A compensated column sum that did not cancel is assumed good to three last places and its terms' own errors.

**Fault tests.** Short jobs arrive at 2 a second, at 1 for `half`, and at 0.75 for `stand-in-slowly`. NumPy's answers on 2.1 million rows take eight cores half an hour, and are kept beside the data.
Lossy links are relays that stall; no real MTU is changed. The claims' exact tolerances are in `verification/faults/checks`, and each patch's first lines name its scenario and claim.
The simulation's faults last up to 45 s, and one schedule in ten cuts a site off for 150 s.
