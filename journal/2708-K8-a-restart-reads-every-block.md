# K8: a restarted site read every block before it served

Component: store. Status: current.

**Found by** a model's projection of the benchmark to the design size: about nine minutes for the dense book, where jobs wait 120 s. So the brief's own restart at iteration 180 would have failed every job.

**Cause.** A start checked each segment whole. It also compared the last segment of each kept version with the next one's, row by row, which is up to a 64th of the table.

**Fix.** Readers have long checked their own copy of each block, so the start's check protected no answer. A start now reads footers, and 64 MiB of blocks (`StartChecks`). Four things had leaned on the old check:

| What | Now |
|---|---|
| The restart that follows damage found the segment by reading everything | It is told which segments to read. After a second find it reads all, or a disk that rots throughout would cost a restart for each segment |
| The gate's sample read rows in place, unchecked | A block is checked at its first such use |
| A publication threw its own draft away if the store had that segment | The stored one is read first, and replaced if it is damaged |
| A lost copy or lost fingerprints were made from the other copy | Such a segment is still read at the start |

Versions are compared by their blocks' checksums, and only from the first that differs row by row. If that meets damage, the start begins again, and gives up no version for it.

**Tests.** `UnreadSegmentsTest`.

**Measured** by `python3 -m verification.benchmarks.restart --trials 3`, from the command that starts a killed site until a job on a small dataset has completed. The large table has 400 dense columns, and is dropped from the page cache.
The cluster had three cores of a busy machine.

| Rows | Table | Seconds before | Seconds now | Read before, jars included | Read now |
|---|---|---|---|---|---|
| 60,000 | 0.19 GB | 8.5 (6.5 to 8.8) | 8.7 (8.0 to 8.9) | 256 MB | 170 MB |
| 600,000 | 1.9 GB | 8.1 (7.7 to 8.8) | 8.1 (8.0 to 8.5) | 1,999 MB | 189 MB |

Times are medians and ranges. At these sizes they do not tell the two apart: on this disk, 1.9 GB is lost in the rest of a start. The bytes do, and they are what took nine minutes at 480 GB.

**Cost.** Damage beyond the first 64 MiB costs one more restart, when a job or the background check meets it. Footers still grow with the rows, at 16 bytes a block: 2.3 MB for 150 million rows.

**Not covered.** Rebuilding a lost disk and migrating from format 4 must write every block. A site with workers reads all its keys once, when it first describes their hashes to the workers.
