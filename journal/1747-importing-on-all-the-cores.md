# Importing on all the cores

Component: import. Status: current.

**Problem.** One thread read a file cell by cell. The aim was five times the speed on eight cores. **That has not been shown, and from Parquet it is out of reach.**

| For Parquet | Against |
|---|---|
| More threads inside DuckDB | One thread still takes each cell out, and decodes the text. [0029](0029-importing-files.md) saw no gain |
| A row group for each thread | Rows must come in order, so each thread holds a whole group: 400 MB at DuckDB's default size. A file may be one group |
| **Some columns for each thread** | A table of one column gains nothing |

| For text | Against |
|---|---|
| DuckDB's parallel reader | Titles, notes, totals and the errors' line numbers would all change |
| Cut at any line end | A quoted cell may hold one. Counting quotes fails at `5" disk` |
| **Cut at line ends outside quoted cells** | One thread must look at every quote |

Workers split the pieces and decode their cells. What depends on the lines above stays on one thread, which also decodes a bad line again to word its error. Runs of a shuffled file are sorted and written in the background.
Of 72 resaved forms of one file, and 452 public tables, all gave the old reader's result or message, once a slip with a file of no rows was mended.

**Measured** with the JVM's start, three runs in turn. The new importer also encodes columns. It was given eight cores, but four were fully busy with other work, so it had about four.

| File | Before, s | Now, s | CPU before and now, s |
|---|---|---|---|
| Tape, 504,000 by 400, Parquet | 9.3, 12.7, 12.2 | 5.5, 7.6, 7.3 | 14, 27 |
| The same, shuffled | 18.8, 16.1, 17.2 | 7.6, 8.3, 7.0 | 20, 31 |
| The same as CSV | 25.1, 28.5, 29.6 | 9.7, 8.5, 7.5 | 31, 37 |
| 2.1 million by 40, shuffled Parquet | 9.7, 10.0, 7.0 | 5.4, 6.1, 6.1 | 12, 20 |
| `lending_club` 1,000 times, no keys, Parquet | 21.0, 22.1, 20.5 | 14.6, 13.1, 15.9 | 23, 55 |
| The same as CSV | 29.4, 28.4, 27.8 | 13.1, 12.1, 16.0 | 31, 57 |
| 2% of the tape, Parquet | 1.9, 1.7, 2.0 | 1.8, 2.3, 2.5 | 3, 8 |

On the tape, encoding and hashing take 11.5 CPU seconds, DuckDB 3.5 and the ordered thread 1.8. So eight free cores should give about three times from Parquet and five from CSV, which is computed and not measured.
The process's peak memory rose from 330 to 1,120 MB for that Parquet file, under the same limit on the heap.

- Reading short decimals in one pass, and counting a line's breaks only where a piece has some, took the wide CSV from 40 to 31 CPU seconds together.
- More malloc arenas and huge pages changed nothing. Nor did a shorter queue lower the peak memory.
- `Arrays.sort` of 512 doubles, in the search for subtotals, took 5.4 CPU seconds of the narrow file. A hash map took its place.

**The fixed cost** of a Parquet import is 1.6 s, of which unpacking DuckDB takes 0.5. Doing that beside Jackson's start saved about 0.15 s. Most of the rest is loading and first running 3,000 classes.
So 2% of a table costs under 5% of its import only once that import takes about a minute. A JVM kept warm would cure it, but would hold the readers' memory between imports.
