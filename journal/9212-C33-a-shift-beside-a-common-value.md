# C33: a shift beside a common value

Component: library. Status: current.

**Found by** derivation, in [5401](5401-psi-has-the-bins-asked-for.md).

**Showed.** Up to 5% of a cohort may share a common value's bin. A fall from 5% to 0.5% there adds 0.1 to the index, and `psi` gave about 0.

**Cause.** One lender with a few such rows merges the bin for all, and the bin then passed as one value with no further check.

**Fix.** Such a bin is divided into each lender's largest bin within it, and the rest. If that adds over 0.01, and over a tenth of the index, the bin is too wide. `where_able` then leaves out the lender that cannot divide it.
The bound of [6500](6500-the-library-reads-certified-bins.md) was not used, since it also grows with a shift in the lenders' shares, and would refuse ordinary columns.

**What is left.** Rows that no lender can count apart in both cohorts have no bound, since the sites withhold just that count. Cohorts of two versions or two datasets are not checked, since no job has both.

**Test.** `test_a_shift_of_a_few_rows_beside_a_common_level_is_not_taken_for_none`, in `test_hidden_shifts.py`.

**Cost.** A column with such a bin asks each lender for its own bins.
