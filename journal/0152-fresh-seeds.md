# Fresh seeds, and a long diagonal

Component: accuracy. Status: record.

**Method.** Seeds that nobody had run, each on a machine of its own with 8 cores:

    python3 -m pytest verification/tests/test_accuracy.py --sweep 583 --scripts 2000 --seed N -s

**At `191dab0`** seeds 5360, 5370 and 5380 passed the sweep and the scripts, and each failed on one tie (`0149`). Two sweeps of 1,749 jobs,
from seeds 5361 and 5371, **returned three results that were wrong,** by up to 2.2e-5. All were `solve` with a copied column and a penalty of 1e-8.

A twin's noise is a function of the value, so that X'X stays symmetric. A copied column therefore stayed a copy in every twin, and they could
all share the coefficient out as the script did. A solver's own rounding treats the two differently. Now each cell of a solver's input
changes in its own way, and only its mirror image alike (`Disturbance.system`, `CopiedColumnTest`). `eigen` and `svd` keep the old noise, since
equal cells there decide the signs of vectors. The same 3,498 jobs then had no wrong result, and none of the 1,858 stable ones was refused.

**After the repairs** of `0148` to `0151`, six more seeds passed the whole suite on the way (6361, 6371, 7360, 7370, 8360, 8370). Two more ran on the
last change, `9a5d31d`, the second on a crowded larger machine. None of the eight was used to fix anything.

| NumPy moves by | Seed 9360: jobs | returned | worst error | Seed 9500: jobs | returned | worst error |
|---|---|---|---|---|---|---|
| under 1e-12 | 313 | 313 | 9.8e-13 | 315 | 315 | 2.3e-12 |
| 1e-12 to 1e-11 | 40 | 39 | 7.0e-12 | 38 | 38 | 6.6e-12 |
| 1e-11 to 1e-10 | 20 | 16 | 3.1e-11 | 21 | 17 | 5.7e-11 |
| 1e-10 to 1e-9 | 15 | 0 | | 19 | 1 | 8.9e-11 |
| over 1e-9, or no finite answer | 195 | 0 | | 190 | 0 | |
| the random scripts | 2,000 | 1,948 | 2.6e-13 | 2,000 | 1,945 | 1.3e-13 |

All the others were refused by name. No stopping test fell by luck in any of these sweeps.

**An upper tail.** A reader noticed that `pnorm(7, lower.tail=FALSE)` was one less the lower tail, and had four right digits. No twin saw
it. Upper tails are now computed directly. An upper quantile still goes by the probability below, so a twin's is disturbed.

**`diag(w)` in a pooled run** was written out, which is 80 GB for 100,000 rows. A diagonal of over 2,048 cells is now kept as its column. A
product with it, or with the selection that `removeEmpty` makes of it, takes the terms that are not zero, in the script's order. Nothing is
regrouped, so the pooled run is still a reference. Any other use writes it out. A hat matrix is still built in full, since only another
order of the products avoids that.
