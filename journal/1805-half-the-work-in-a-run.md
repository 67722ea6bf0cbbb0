# Half the work in a run

Component: accuracy. Status: current.

**Problem.** The coordinators took 350 of the burst's 1,850 CPU seconds.

**The model.** All 200 jobs of seed 9505, two lenders of a book of 200,000 rows, and one warm coordinator with a heap of 10 GB, on three cores of a busy machine with AVX-512.
Each row is one run, and they were not taken in turn. The lenders' CPU seconds varied by a fifth between them.

| Leader's CPU seconds | All | Collector | Compiler | In the kernel |
|---|---|---|---|---|
| Before | 300 | 48 | 21 | 18 |
| This entry's changes, with the flags of [1807](1807-the-collector-and-the-descents.md)'s third row | 227 | 31 | 22 | 13 |
| With [1806](1806-conjugate-gradient-by-its-text.md) and 1807's descents too, and no flag but compact headers | 169 | 29 | 20 | 9 |

The 120 CG and PCA jobs alone were run twice in turn, before and after all three entries. The leader took 173 and 182 CPU seconds, and then 82 and 94. The longest wait was 70 and 71 s, and then 36 and 40.

Eight CGs on one thread, with recorded replies, took 7.3 to 9.2 s before and 3.5 to 4.8 s after this entry's changes alone. Their results had the same bits.

Seconds in the first two rows' profiles:

| Change | Before | After |
|---|---|---|
| What a table tells of the lines of X is kept from turn to turn (`PlacedLines`, `RecentLines`), and one pass finds it for a new line | 23.2 | 10.8 |
| Those lines are disturbed once in a run (`LineRounding`) | 3.4 | 0.8 |
| A perturbed run reads only the upper triangle (`SymmetricProduct`) | 10.8 | 7.6 |
| `Noise` takes its sign without a branch | 8.1 | 4.7 |
| The range replay takes over the run's largest decomposition | 11.8 | 9.0 |
| Operands that are all numbers skip the checks for text and dates (`Naming.of` and its like) | 7.3 | 2.4 |
| `InputsFirst` marks nodes in a table without entries | 5.9 | 3.5 |
| A lineage is hashed in one call, by a digest that its thread keeps | 7.6 | 5.3 |
| Cells are named without a lambda for each | 3.0 | 1.0 |

Some twenty streams became loops too. Their dispatch alone had been 5% of all samples, which JFR does not show and async-profiler does.

**Wrong guesses.**
- That the triangle would be five times faster, by fitting a core's cache. It gained a third.
- That the range replay ran twice. It does so only for sums that come out whole, and the burst has none but counts.
- That a broadcast was encoded for each site. It is encoded once, and all of a round trip is 0.7% of the leader's time with two lenders.
- That planning each turn anew was the cost. It is an eighth of a perturbed run, so a prepared recipe was not built at the centre either.

**Not done.**
- Multiplying the runs' vectors together. The runs would have to keep step, and so all hold their memory at once, for what is now 2% of the time.
- `eigen` is the largest single method, at 5%. ojAlgo takes 41 ms for 350 columns, and no flag of the compiler lowered that.
- The library's searches are still interpreted four times, and their profile is flat. To start a perturbed run from the script's own state, a graph would have to be copied.
- A CG on computed columns, such as `log(1 + X)`, makes a pass in each turn if the gate withholds a cell of X'X. A site keeps X'X for products only of stored columns
  (`Bilinear.split`, `MomentService`). `KeptProduct` would have to audit computed rows.
