# X7: two groupings, columns or segments that nearly coincide gave a whole row

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** The means by `region` less those by `branch` gave the one borrower who had moved. `months >= 36` less `term == "long"` did the same.

**Cause.** Each column was judged alone, and a job's parts were those of the columns that it tested.

**Fix.** `NearCopies` compares all the columns of the same borrowers, once for each version. If two numbers, or a level and a union of another column's levels, differ in only a few rows, the site sums the later column for nobody, and `publish` names both.
`CrossTable` holds each cohort against all the other declared segments, within every set that is summed.

**Tests.** `PartRuleTest.theLaterOfTwoNearCopiesIsNotSummed` and `twoSegmentsMayNotNearlyCoincide`.

**Cost.** Most pairs are settled by the first block. Exact copies, and levels that a site lacks, are read to the end by one thread, at a publication and in a version's first job.

**What failed.** Wanting 50 rows in every combination of all the declared segments: see [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**Left open.** A bin of a number may still end one row from a level of another column, and so may the values of two numbers that are coded differently.
