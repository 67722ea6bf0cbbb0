# Subtotals in part of a file, and sums that are chance

Component: import. Status: superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md).

**Problem.** [1531](1531-subtotals-without-labels.md) cuts a column into groups from the top, and only in text files. Subtotals in Parquet, or in under half of a file, were imported as borrowers.
Parquet had no check for a grand total either.

| Option | Against |
|---|---|
| Ask the cuts to explain less of the column | They start at the top, so subtotals further down are never met |
| Refuse any cell that is the sum of a run beside it | Among amounts in cents, a million rows hold such a cell by chance |
| **Find every such cell, and weigh the matches against the tries** | A few subtotals of round amounts stay possible by chance |

`RunSums` gives each match a chance: its miss and its terms' common divisor, over the median term. The file is refused if so many close matches have a chance under 1e-4.
The same rows adding up in a second column count too, and so does a row with unusually many empty cells. The cuts stay, since they reach groups of any length, and equal loans.

**Simulation** of 23 kinds of column, with 4,433 honest files of 60 to 60,000 rows for each, decided the rest.

- The first version refused 335 of 400 files of round amounts that had been converted from another currency. They have no common divisor, and their sums recur all the same.
- Counting other runs with the same sum did not cure that, and hid true subtotals. Counting equal cells did, since 512 cells make 130,000 pairs.
- Sine waves match again at each turn, so a pattern now counts once.
- The worst kind now raises 3 alarms in 4,433 files, and 19 kinds raise none.

| Found, of 100 files of 500 rows with one column | 1 group of 30 | 2 | 3 | 6 of 20 | 30 of 3 |
|---|---|---|---|---|---|
| Cents | 100 | 100 | 100 | 100 | 100 |
| Whole amounts from 100 to 1,000 | 0 | 100 | 100 | 100 | 100 |
| Multiples of 500 | 0 | 0 | 3 | 100 | 0 |
| Whole gains and losses | 0 | 0 | 0 | 0 | 5 |

**A wrong guess** was that the cuts were safe, and only had to be applied to Parquet. They refused all 88 standardized slices of the tape that had no keys, and a column of 1 and -1: a sum that wanders meets a cell sooner or later.
They also refused 4 of 89 raw slices, for a sparse column of small counts. Both now face a test of chance. None of those 177 files is refused, and none of 452 public tables that come with R's packages.
