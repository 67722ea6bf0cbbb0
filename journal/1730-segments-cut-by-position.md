# A table is a list of segments, cut by position

Component: store. Status: current.

**Problem.** A table was one file, named by one hash of all its rows. So a month's 2% meant importing, hashing and copying the whole book, on one thread.

Where to cut was the decision. The scan, the cohorts' bitmaps, kept values, the workers' shards and masked exchange all find a row as block x 1,024 + offset, in every dataset that has the same keys.

| Option | An append at the end | One in the middle, or a dropped row | Reading | |
|---|---|---|---|---|
| A segment for each delivery | writes 2% | needs a merge, or rows out of key order | blocks straddle files | the same rows get other names, by how they arrived |
| Cut where a key's hash says | about 3% | one segment for each place | nearly every block is parts of two stored ones, with two checksums and two reads | the best for writing |
| The same, with blocks of any length | about 3% | the same | as before | every user of positions changes |
| By the binary digits of the row count | 2% to 100% | all from there on | as before, and only ten files | a carry rewrites the book |
| **By position, each a 64th of the rows before it** | 2% and at most 1.6% | all from there on | as before | taken. Only this one was built |

A burst takes over 2,000 passes, and a month has one publication, so reading won. A fixed size does not do: 4,096 rows would give the largest lender 123,000 files, more than a process can map, and a size that suits it
would be a small lender's whole book. Growing sizes give 58 files for 235,000 rows, and under 900 for 504 million.

**What it loses.** A partner's new rows lie all through its table, so its append rewrites nearly everything. It saves only the export and the reading. A whole publication shares nothing after its first dropped row.

Method: the tape book from Parquet, on four cores of a busy machine, timed around `SiteStore`. The month is 2%.

| Three runs each | Seconds | MB written, without the 72 of unpacking the Parquet reader |
|---|---|---|
| A lender, 235,296 by 400 and three labels: import, as one file of plain rows | 8.0 to 8.4 | 1,570 |
| Import, as compressed segments | 5.1 to 6.1 | 220 |
| Append | 2.4 to 3.2 | 9 |
| A partner, a million rows: import, as one file | 3.7 to 4.2 | 706 |
| Import, as segments | 3.2 to 3.5 | 129 |
| Append, all through the table | 2.9 to 4.0 | 133 |

The lender's append writes 4% of an import, but takes half its time. About two seconds of that start the reader's process, whatever the file's size.
The import has twice the CPU time that it had, since compressing takes about half, so the cores gain less than their number.

## What went with it

- **A list is named by its hash,** and is on both disks. It has each segment's checksum of fingerprints, so the separate seals are gone, and so is decoding a table to check its fingerprints.
- **Rule 7 skips shared segments.** Otherwise each append would read twelve tables' fingerprints.
- **Blocks, not segments, are the unit of parallel work.** A late segment of the largest book is 13 GB, and rows arrive in order. A segment's name is a hash of its blocks' hashes.
- **A migrated table keeps its old name as an alias,** which stands for it in a version's name. The old hash could not be extended or shared out. The same rows give the same list, and so find the alias again.
- **Not every file is asked for its time stamp before each release** any more: six are, in turn, and all of them once a second. No answer ever rested on that, since blocks are checked as they are read.
- **A repeated append** is known by its rows. Without keys, "the table ends with these rows" would drop sixty honest zeros after sixty others. So the history must also show that it once grew by exactly them.

**A wrong guess.** The smallest segment was first 2^18 cells. Three datasets of one column then rewrote 100,000 rows each, more bytes than the 400 columns did, since a fingerprint outweighs a compressed cell. A key now counts as eight cells.
