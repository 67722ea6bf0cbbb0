# Pivots that tell nothing

Component: accuracy. Status: current.

**Problem.** Centring by algebra lost 3e-4 on a column with mean 1e6 and deviation 1 (`0003`). A value near the mean must
come off each cell before it is multiplied. The mean is not known until the pass is over, and the pivot leaves the site.

**Options.** None was timed: they differ in what they get wrong.
- The column's mean from import. It describes rows outside the cohort, may lie far from the cohort's, and does not exist
  for a computed column.
- A pass for the means first. Right, but every table pays for it.
- Guess from the first rows, check afterwards, and move the table before it leaves. **Chosen.**

The guess is the median of up to 15 rows, and zero unless they huddle far from zero. If the mean turns out to lie over 16
deviations from it, the pass is repeated. The released pivot is zero within 4 deviations of the mean, and otherwise the
number with the fewest bits within one deviation. So it follows from the table's own sums, and integers stay integers.

**Checked.** The centred squares of 5,000 rows with mean 1e6 agree with two passes to 1e-13, also when the first rows
mislead the guess (`MomentTableTest`).

**Limit.** A table of two different sides holds no squares, so its pivots tell the rough size of a deviation that is not
among its cells. The gate judges that variance as if it were released.
