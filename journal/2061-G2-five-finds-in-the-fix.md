# G2: five finds in the fixes of G2 and I3

Component: store. Status: current.

**Found by** an independent model-run test of those fixes, on real processes. The tests are in `MissedPublicationTest`.

**Mended: a rebuilt site passed the ledger's check without a confirmed append,** and served 2,200 rows for 4,000. Folders that it took in while it was behind used up numbers. On catching up with
an earlier publication it forgot their names, and so seemed to follow every lower number. It now keeps the names above the number that it caught up with. That costs nothing.

**Mended in words only: a refused append said that there was nothing to do,** though another file of the folder was new. It now says that nothing was appended, and to take the repeated file out.

**Mended: what a site took in while it was behind outranked a newer disk that was put back,** whose lists were then overwritten. The record now keeps the last publication from before the site knew that it was behind, and copies
are ranked by that. If both disks have served something that the other lacks, no rule can choose: the site stays behind, and saves the list that it overwrites. Giving no number to such folders was rejected, since a site may publish before it learns that it is behind.

**Mended: with both disks old, a format that changed no row was lost in silence,** and the next month was misread: a mean of 303 for 504. A version's name does not cover its schemas, and must not, or a new format would end running jobs' repeats.
So `NumberedVersion` has a keyed hash of them too. It leaves out the remembered order of columns and the stated count of rows, or one full export could never match a series of appends. Cost: 19 bytes in an announcement. Records from before have no hash, and match any.
A further model-run test found that `publish` took the ledger's word on the version for its word on such a format, and so neither waited nor warned. The leader now confirms the publication's number.

**Mended: after catching up from `state_dir`, the next publication was refused once for each remembered table.** The history came back without its fingerprints. Waiving those comparisons unasked would let a lost disk switch rule 7 off.
So the state disk keeps a copy of them (`RememberedTables`), at 16 bytes for each row of a segment that is no longer served. If both copies are lost, one refusal names every waiver.
