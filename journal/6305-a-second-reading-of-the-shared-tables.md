# A second reading of the shared tables

Component: scan. Status: record.

**The problem.** A site now derives a job's X'X from a table that jobs share. A reader who had not written that tried to get a wrong cell from it, or one that the job's own table would withhold.

**How.** About 370 books of 3,000 rows and 56 columns, in one process, with eight jobs each. About 1,100 of those tables were derived.
The columns had sentinels up to 1e30, infinities, heavy tails, negative cells under a logarithm, offsets within a cohort, and groups of 1 to 120 rare rows. Gaps strayed from their pattern.
Each job drew every column's floor, cap and fill, with a logarithm before or after them. Six tables of each book were compared with compensated sums of the job's cells, and with the table that the job gets alone.

**Found, and mended: a column that its cap and fill make constant.** Its own table has exact zeros about that value. The derived one had what was left of the correction, such as 1.7e-24, and once a pivot that was 26 places off.
A script that tests a deviation for zero would then take the other branch. The range of each column is known exactly, so such a column is now set to zero about its value. `SharedTablesTest` has the case.

**Seen, and left.** A column with exactly 50 rows that differ from its commonest value is released in some runs and withheld in others, from an own table as from a derived one.
It is lawful, so nothing leaks. The cause was not traced, and the order of the rows is the first suspect.

**Held.** Apart from those, no verdict differed, every cell without terms was exactly zero, and none was off by over 3e-13 of its terms' magnitudes.

**Not tried:** products with a derived table, tables of over 56 columns, appends, and a full heap.
