# Extreme constants across sites (R9)

Component: joins. Status: current.

**How it showed.** With a lender's `x` and a partner's `z`, `sum(z * 1e-210 * 1e-190 * 1e300 * x)` was a number near 1e-99. In the script every row underflows to 0.

**Cause.** `SplitFactors` and `HoistGram` regroup the factors of a summed product, and their premises bound only those that vary by row.

**Fix.** Neither regroups a product that has a constant outside the safe range, as `SplitTerms` already did not.

**Test.** `ReorderedArithmeticTest.extremeConstantsAreNotRegroupedAcrossSites`.

**Cost.** A sum across sites with a constant factor beyond 2^±200 is refused with `CROSS_SITE_ROWS`, even where it was right. The factor can be moved out of the sum.
