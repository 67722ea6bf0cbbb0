# Compressed columns

Component: store. Status: current.

**Problem.** At full size the disk sets the pace, and a site stored eight bytes for every flag. A prototype had packed public credit data nine times, bit for bit.

## Why not Parquet or Arrow

The tape book's largest lender: 144,000 rows by 400 columns, or 3,200 bytes a row as doubles. PyArrow's C++ readers decoded 360 columns on one busy hyperthread, with page checksums for Parquet.
Each figure is the median of five. They stop at columns, where ours includes putting the cells into rows.

| | Rows in a group | Bytes a row | ns a row |
|---|---|---|---|
| Parquet, dictionaries only | 1,024; 131,072 | 1,188; 770 | 6,072; 1,577 |
| Parquet with Zstandard | 1,024; 131,072 | 730; 552 | 15,087; 2,534 |
| Arrow's file format, with LZ4; Zstandard | 1,024 | 1,147; 680 | 2,322; 8,078 |
| **Chunks of our own** | 1,024 | **390** | **340 to 520** |

Both see a price in cents as an arbitrary double. Writing such columns as integers would help Parquet, but one stray value would then decide a whole column's type; that was not measured.
Parquet's footer alone took 50 bytes a row in small groups, which is 25 GB at the largest lender. Their Java readers were not timed.

## The format

A block is still 1,024 rows, so nothing that counts in blocks changed. It starts with a directory of each chunk's length and CRC, and the footer has the directory's CRC.
Directories in the footer would have taken 1.2 GB of heap at 504 million rows.

| Encoding | For |
|---|---|
| Decimal: a base, packed codes and a power of ten | whole numbers, cents and rates. Gaps take the largest code. Outliers, -0, infinities and other NaNs are exceptions of ten bytes |
| Dictionary | constants, and up to 256 values of any kind |
| Sparse: a bit for each row, and a chunk of the rest | amounts that are mostly zero or missing |
| Floats, or raw doubles | the rest |

ALP multiplies by two powers of ten, and searches for the pair that gives the value back. We divide by one. Division rounds correctly, so it gives what a parser gave for the same digits, and there is one exponent to find.
The encoder still checks each value. The importer makes all NaNs one before it hashes a table, as it did; the encodings themselves keep any payload.

**Key hashes are no longer stored.** With their copy of the keys they took 16 bytes a row, more than all of a compressed `credit_data`. They are computed from a block's keys when a fold is drawn, and have the same values.

| All of a site's store in `state_dir`, bytes | Before | After | Ratio |
|---|---|---|---|
| `lending_club` | 2,052,844 | 194,712 | 10.5 |
| `credit_data` | 607,229 | 49,609 | 12.2 |
| The tape book, four datasets | 471,206,896 | 57,062,884 | 8.3 |
| The dense book | 471,203,318 | 463,818,730 | 1.02 |

The public tables have no keys of their own. Random keys of 64 bits would add about 7 bytes a row, for ratios near 7.5.

## Passes

A logistic score on one lender of 144,000 rows, in ns a row. The machine was loaded threefold, so only large differences count.
For the disk, every block was read with `O_DIRECT` on four threads, and a wrapper around `pread` held those reads to 200 MB/s. That stands in for a table beyond memory on a capped device, and has no limit on requests.

| The tape book | Before | After |
|---|---|---|
| Capped disk, 360 imputed columns, three turns | 16,040 to 16,085 | **1,910 to 1,938** |
| Capped disk, 12 neighbouring columns | the same | 297 to 454 |
| Capped disk, 12 scattered columns | the same | 559 to 736 |
| In memory, CPU time, 132 columns without gaps, two turns | 717, 694 | 319, 456 |
| In memory, 360 imputed columns | 757, 831 | **1,120, 1,086** |

So a lone wide pass over a compressed table in memory costs about 40% more. Jobs that share a pass share that.

## Tried

- **A transposition for any width of vector,** in stages through the first-level cache, took 590 to 650 ns a row against 430 to 480 for four by four in registers. With AVX2 it was 780 to 950 against 630 to 720.
- **The encoder** first took 30 ns a cell. Choosing the commonest value from a sample, and masks in place of branches on gaps and zeros, took it to 21. Its profile is now flat.
- **The importer's JVM has no Vector API,** and failed on a class that held both packing and unpacking. They are two classes.
- **A request for each run of columns** made 132 columns slower than 360 on an uncapped disk, at 1,127 ns a row against 676. Reading across gaps of four pages took it to 770.
  For twelve scattered columns that doubled the bytes, so a narrow pass does not do it.
- **The gate's sample for a product from a kept X'X** is thousands of single rows, and a cell picked out of a chunk takes about 100 ns. `SampleRows` keeps them side by side for the next iteration. Its gain was not timed.
- The decoders take about a second of CPU until they are compiled, so the warm-up ends with a compressible table.

## Open

- A chunk is about a kilobyte, and a disk's page is four. Twelve scattered columns of the tape book are 5% of its bytes in memory and 17% from a disk.
  Groups of sixteen blocks would mend that, but threads would then share what was read ahead, and an eviction would cost sixteen reads.
- Spark's workers still keep plain rows.
