# A table of moments goes on from the last version's

Component: scan. Status: current.

**Problem.** Every publication discarded every X'X.

| Option | Memory, for 400 columns | |
|---|---|---|
| Sums for each segment | 1.3 MB x 58 to 900, for each cohort | one table would fill the cache. It alone would also help after a correction |
| Sums of the full segments, and of the last | twice | every build takes two passes, in the burst too |
| **The kept table, and the rows from its count on** | the few cells that moving the pivots changed | taken |

The store tells a table which earlier versions are its first rows, to the bit. The next build is an ordinary pass whose consumer skips those rows, so workers and shared scans needed no change.
Filters are counted on all the rows again. That reads only their columns, and whether one is exempt depends on the new statistics, so old counts might not be of the same filters.

**The wrong guess** was that the sums are the cost. On the tape book, rare pairs of sparse columns keep the audit going to the last row, so a build is two whole passes, and the second is the slower. So the audit's evidence is kept too:

- A cell that was followed to the end keeps its tally, and the new terms are added to it.
- A cell that was settled early was shown to be lawful *whatever further terms come, up to some size*. It keeps that size. If the columns' new ranges could exceed it, the new terms are looked at, and one that does reopens the cell.
- A cell that was empty has all its terms among the new rows.

Evidence takes 16 to 96 bytes a cell. It is kept only if the audit took over 8,192 rows, has at most 32 MB, and gives way to tables. So the dense burst keeps next to none.

Method: 235,296 rows by 400 and then 2% more, in one process on four cores of a busy machine, once each. The second build's code was not yet compiled.

| Table | MB read | CPU seconds | After the append, MB | CPU seconds |
|---|---|---|---|---|
| Dense | 757 | 1.29 | 18.5 | 0.19 |
| Tape, gaps filled | 184 | 3.18 | 84 | 1.02 |
| Tape, logarithms | 184 | 3.81 | 41 | 0.86 |

**The tape misses the aim of 5%.** A column's own audit is about its mean, which moves, so it starts again, as does a reopened cell. We take that to be the cause: a column with one entry in a thousand needs 50,000 rows to show fifty.
That number does not grow with the book. A script whose table has a withheld cell that it needs also falls back on plain sums, which are not kept at all.
