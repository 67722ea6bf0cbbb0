# Served ranges outlive a version

Component: joins. Status: superseded in part by [5700](5700-a-partner-stores-a-range-for-each-lender.md).

Found by reading, while following up [a change of schema alone](1177-leads-across-sites.md).

**What could happen.** A partner refuses a range of rows that ends 1 to 49 rows from one that it has served, since the two ranges' sums would give away the rows between.
After it had published a new schema, or any other dataset, it served such a range of the very same rows.

**Cause.** The record was kept for each version of the site's data, and every publication makes a version.

**Fix.** `ServedRanges` goes by the records of all versions of a table with the same keys. The files are as they were.

**Test.** `ServedRangesTest.aCutBindsLaterVersionsWithTheSameKeys`. An older test had expected a new version to start afresh.

**Cost.** If fewer than 50 borrowers move from one lender to the next and the partner's keys stay the same, those lenders' products are refused until the partner's keys change.
A table with other keys still starts an empty record.
