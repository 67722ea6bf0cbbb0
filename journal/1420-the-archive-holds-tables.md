# The archive holds tables, not source files

Component: store. Status: current.

**Problem.** A lost table was rebuilt by importing the archived source file again, and had to give the recorded hash. So every fix to a reader could leave a site unable to start
([1326](1326-a-rebuild-by-the-earlier-rules.md)), and the cure was to keep the previous release's rules inside the readers. That covers one release. The readers were about to learn folders of parts, other dialects, and
other values for some cells.

**Options.** Sizes are for a million loans with 16 columns of cents, rates, counts and flags: 75 MB as CSV, 35 MB as Parquet. The fingerprints add 16 MB to each.

| The archive holds | MB | Against it |
|---|---|---|
| the source file, with a set of rules for each release | 35 or 75 | the readers can never forget a mistake, and an upgrade of DuckDB can lose a version |
| the table's file, as it is | 136 | 3.9 times the Parquet file, and 1.8 times the CSV |
| the table's file through `gzip -1` | 44 | 2.3 s of a core for each million rows in every publication, a second format, and no check of one block alone |

**Decision.** The table's file, as it is. The mark disk of that site grows from 51 MB to 152 MB. That is the real price, and it is now as large as the state disk. Compression belongs in the table's own format, where
the scan gains too, and a copy of the file will then inherit it.

- The copy is synced and read back after a publication has passed its checks, and before the list of versions names it. A refused publication copies nothing.
- The importer reads the owner's files in place, so a dataset may be any number of files.
- Rows from a program (`SiteNode.stock`) get no copy, as before: they exist for data too large to hold twice.

**A wrong guess: that the table's file was the whole table.** It had no keys. They were only in the fingerprints on the mark disk, which the source file could give again. Without source files, one flipped bit there would have lost them for good.
So the file now ends with its keys, checksummed by block, for 8 bytes a row. Either copy alone gives everything back.

**A rebuild writes the rows again, and does not copy the file.** One path then also makes the fingerprints, follows a new key secret, and checks the SHA-256 that names the table. It took 5 s, against 12 s for the
import. Those are single runs on cores that were busy with other work, so they show only that it is no slower.

**The copy is checked in the background,** at the pace of the state disk's scrub, and mended from the state disk. The source files were never checked until they were needed. Checking the copies at each start would have doubled what a restart reads.

**What still reads a source.** If both copies are lost, the site imports the dataset from `source_dir`, and takes it only if it gives the same hash. Nothing depends on that. It stays because the only other way on, starting anew,
forgets the history of rule 7.

**Tests.** `RecoveryTest`.
