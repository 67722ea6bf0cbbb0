# C32: A lender with no row of a cohort set the size of its bins

Component: library. Status: current.

**Found by** an independent model-run test of monthly monitoring under the library's policy.

**How it showed.** One lender had appended a month of 4,000 loans, and a lender of 1,500 rows had not. The month got one bin and no median, and `psi` was refused with a false cause. Its index is 0.27.

**Cause.** `leastBin` asked for enough rows to leave 50 at the dataset's smallest lender, whatever the cohort.

**Fix.** Where that would leave under twenty bins, it leaves out the lenders that have no row of the cohort. On real processes the month then got ten bins, and the model's index was 0.267.

**What remains.** The small lender still judges each edge by its own rows of other months. So scores up to 700 stayed one bin, the column's index was 0.197, and the median's bounds were wide, though true. `without` gives the finer bins.
A site could pass any edge for a cohort in which it has no row. That changes the rule that lenders review, and was not tried.

**Cost.** One more round trip for a small cohort.

**Test.** `CohortBinsTest`.
