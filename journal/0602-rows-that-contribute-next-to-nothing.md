# Rows that contribute next to nothing

Component: disclosure. Status: current.

Bug S2.

**How it showed.** `sum(income * sigmoid(500 * (score - c)))` left as the sum over four rows, and the log said 94. A hinge with `1e-30 * score`
added did the same. The plain filter was refused.

**Cause.** Rule 3 counted every term that was not exactly zero, and rule 4 looked at the two largest only.

**Fix.** Rule 4 now also asks that the terms outside the 49 largest add up to 2^-10 of those 49. As it stands, that refuses most honest cells of
exactly 50 rows, whose smallest term is small by chance. So a rest of m < 50 terms needs only (m/50)^4 of the share. Every way to a release has it:

- An exact count keeps the 49 largest in a heap.
- A certificate bounds the rest by Cauchy and Schwarz, from the batches' sums and from the rows that it samples.
- A table's tally adds up its terms cut down to a cap. All but 49 caps of that lie in the rest.
- A masked product's outlines bound it as they bound the mass outside the two largest.

**Tests.** `HostileFragmentsTest.rowsThatContributeNextToNothingDoNotCount`, and the honest cohort after it; the same for a table in `MomentTableTest` and
for a masked product in `MagnitudeBoundTest`; `4-steep-sigmoid-over-five` and `4-hinge-over-dust`. `GateAgreementTest`'s brute force has the rule.

**Cost.** Sums that really rest on a few rows are refused: very heavy tails at a small site, or the last gradients of a separable logit.
In NumPy, with 2,000 draws each of 50 to 200 terms, the rule newly refused no cell of normal terms, of their products, or of lognormal ones with a sigma of 1 or 2.
With a sigma of 3 it refused at most 6%. A table's bound is more cautious: with a sigma of 2 it withholds a quarter of the cells of 60 terms, and 1.5% of those of 100.
The job then falls back on a pass, which counts exactly. A masked product has no such fallback.

A stacked product
holds 8 numbers for each cell, or 12 if shifted, where it held 6, so the largest falls from 2.4 million cells to 1.8 or 1.3 million. Sparse columns at small
sites are counted exactly more often. Speed was not measured. The burst on 200,000 rows, whose smallest lenders are the likeliest to be refused, completed all 200 jobs.

**What is left.** Where a cell has barely 50 terms, little is asked of the rest: 2e-7 of the leading terms at 55, and the whole share from 99. Known terms of full size still hide a row: see [0601](0601-only-the-policy-stops-an-analyst.md).
