# Blocks that stay in rows

Component: store. Status: current.

**Problem.** The kernels want rows, and a checked copy of rows is nearly a `memcpy`. Random doubles gain nothing from columns, and reading is 11% of the burst ([1645](1645-where-a-lenders-time-goes.md)).
The guess was that a transposition in vectors would hide behind the wait for memory, and cost 30 ns a row. It does not.

400 columns from a mapped file of 500 MB into a tile, in ns a row. Medians of nine, taking turns, on a busy Zen 5. Each half of the table is a run of its own.

| | AVX-512, tiles of 256 | AVX2, tiles of 128 |
|---|---|---|
| Rows, copied and checked | 283 | 368 |
| Columns, copied and checked by the kilobyte, not transposed | 400 | 609 |
| The same, transposed | 510 | 752 |
| The same, stored tile by tile so that reading is sequential | 445 | 655 |
| Rows again | 284 | 333 |
| Transposed while the next columns are touched, with one CRC for eight | 535 | 711 |
| Transposed straight from the mapping, with sums in the lanes for a checksum | 337 | 462 |

Even the last, which gives up the CRC, loses 20 to 40%.

**Decision.** A block that columns would not shrink by a quarter is stored as rows. It has a CRC for every 64 rows and one for each column. A pass that wants over an eighth of the columns copies rows.
A narrower one picks its cells out, and checks them by column. Either way the check now comes before the arithmetic, so the deferred check of [1481](1481-noise-in-vectors-and-one-copy.md) is gone.

| The dense book in memory, CPU ns a row, two turns | Before | After | Bytes a row |
|---|---|---|---|
| 360 columns | 456, 445 | 428, 436 | 3,202 |
| 12 neighbouring columns | 443, 452 | 84, 78 | 98 |
| 12 scattered columns | 405, 465 | 171, 185 | 98 |

The burst's 200 jobs on one lender of 48,000 rows, taking turns, cost that lender 53.2, 54.0 and 53.7 CPU seconds before, and 47.8, 53.0 and 57.4 after, with segments too.
That is no difference within the noise. The whole burst was not run.

**The price.** From a disk, such a block is read whole, however narrow the job. In memory the count is of the bytes copied; the cache lines that hold twelve scattered cells are a quarter of the row.
