# Cohorts share their rows' products

Component: scan. Status: superseded in part by [6201](6201-one-table-for-each-curve-and-cohort.md).

**Problem.** The burst's 19 cohorts hold 10.6 times the rows, and each X'X multiplied its own: 3.6 TFLOP. On AVX2 the kernel ran at about 30 GFLOP/s on a busy hyperthread, so only less work could help.

| Option | By arithmetic, times the rows | |
|---|---|---|
| All rows less the complement | 6.3 | an empty cell is no longer zero ([0023](0023-the-gram-kernel.md)) |
| Gather requests for a moment, then one joint pass | 3 to 4.4 | a lone job waits, a late one shares nothing, and the gate's counts of each cohort need a second form |
| Sort each block's rows by their cohorts, and add the parts up in the cache | 4.5 | a block of 3.3 MB does not fit the cache, and parts of 30 rows are short for the kernel |
| A table of sums for each part | 2.9 | 270 tables, for each thread |
| **A panel of rows for each part, which all threads fill** | 2.9, and the additions | taken. Only this one was built |

Every table keeps its own pass, cohort, profile and audit. After the cohorts' steps on a tile, one more step finds which of up to seven tables want each row, and puts it into that part's panel.
The thread that fills a panel multiplies it once, and adds each strip to each of its tables. A table that begins in mid-pass shares for as long as the others last.

- **No table can end too early.** A thread that multiplies a part holds a slot of each of its tables. A table that ends multiplies the part-filled panels that it is in, for all their tables.
- **Pivots.** The tables must have the same. One joins others only if their pivots are within 2.5 ranges of its own sample's medians. A cohort that is constant in a column goes alone.
  Pivots from a sample of under 15 rows are never offered, since that cohort may yet be refused as too small.
- **Memory** no longer grows with the threads: about 10 MB a table, where it was 1.5 MB a table and thread. A site with under 131,072 rows uses smaller groups.

**Gain.** A lender of 48,000 rows, and so groups of five, under the 120 CG and PCA jobs with AVX2. CPU seconds from one profile each:

| | Before | After |
|---|---|---|
| The kernel, with its additions | 2.9 | 1.4 |
| With reading, packing and profiles | about 3.6 | 1.8 |
| All scan threads | 8.8 | 6.6 |

Groups of seven, and many threads on one part, were not timed.

**Looked at, and left.**
- The audits took 0.55 s. They leave the scan once all cells are settled, so they should not grow with the rows.
- Means and deviations already come from X'X. X'y does not, and a standardized CG asks for it up to five times, once for each run. A table of 401 by 2 for each cohort would save those jobs
  one or two round trips, but by the profile no CPU.
- Weighted tables, those under 160 or over 800 columns, and Spark workers do not share.
