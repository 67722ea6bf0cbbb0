# A publication checks what it believes

Component: store. Status: current.

**Problem.** [1420](1420-the-archive-holds-tables.md) gave each table two checked copies. A second reading asked which other files decide something, and found four that were believed unchecked.

| File | With one accident | Now |
|---|---|---|
| A served table's fingerprints | One flipped bit in a key made every row differ, so rule 7 let a change to one row through. An emptied file counted no dropped rows | Compared with the table before it is replaced, and by the background check. Written again if they differ |
| A dataset's schema | A lost file read as "no schema", so the next publication served the columns under `skip` | Its name is its hash. If they differ, the next file must bring its own schema |
| The table that mends its copy | It was read back only after it had replaced the copy. A read error on a sound copy, with rot in the table, lost both | Read back first |
| The tables on a state disk, when the site starts anew | A start that was killed after its import left the short table there, and the next start took it for the old book | A table whose fingerprints are in the new archive does not count |

**Options for the fingerprints.**

| Option | Against it |
|---|---|
| A checksum in the history | Another migration, and the history would be rewritten to mend a file |
| Check them at every start | A restart would hash every cell, where it now takes a CRC |
| Work them out from the table, and compare | A publication reads each table that it replaces once more |

The last needs no new format, and mends as well as finds.

**What held.** A real site of format 3, with three versions of 30,000 rows, was killed 32 times during its migration, on a sound state disk and on an emptied one, and four times during a publication.
It kept its versions' names and the history of rule 7.

**Still open.** The fingerprints of a table that is no longer served have nothing to be compared with. Damage there weakens rule 7 against that one table. They are known to be sound on the day that it is replaced.

**Tests.** `DamagedArchiveTest` and `DroppedRowsTest`.
