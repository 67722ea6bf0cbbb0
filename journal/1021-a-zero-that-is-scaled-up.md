# A zero that is scaled up (R9)

Component: accuracy. Status: current.

**How it showed.** With cells of 1e-165, a cell of `t(A * 1e10) %*% (A * 1e10)` was 0 and not 6e-308.

**Cause.** The sites multiply the columns as they are, and every product underflowed. The table's zero looks like that of two indicators which share no row.

**Fix.** If a result has a zero whose coefficients scale it up, a premise confirms that no factor of the table's terms lies between zero and 2^-200. Under a weight, a
column's mean counts as a scale too. If the premise fails, the job starts again and takes such zeros from the rows. Across sites it is refused.

**Tests.** `ReorderedArithmeticTest.aMildScaleKeepsTermsFromVanishing`, and the two after it.

**Cost.** A job with such a zero makes one pass for the counts, and one more round trip if it has none left to make. Approvals list the counts for every table that a script
might use. Under an older approval such a job starts again without its rewrites, or is refused if the table spans sites, until the approval is renewed.
