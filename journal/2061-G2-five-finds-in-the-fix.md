# G2: five finds in the fixes of G2 and I3

**Found by** an independent model-run test of those fixes, on real processes. The tests are in `MissedPublicationTest`.

**Mended: a rebuilt site passed the ledger's check without a confirmed append,** and served 2,200 rows for 4,000. Folders that it took in while it was behind used up numbers. On catching up with
an earlier publication it forgot their names, and so seemed to follow every lower number. It now keeps the names above the number that it caught up with. That costs nothing.

**Mended in words only: a refused append said that there was nothing to do,** though another file of the folder was new. It now says that nothing was appended, and to take the repeated file out.

**Open: what a site takes in while it is behind outranks a newer disk that is put back.** The start overwrites that disk's lists, though not its tables, and the site stays behind. A copy that has
the version which another copy misses should win.

**Open: with both disks old, a format that changed no row is lost in silence,** and the next month is misread: a mean of 303 for 504. A site with the same version counts as caught up, and a version's
name does not cover its schemas. `NumberedVersion` needs a keyed hash of them.

**Open: after catching up from `state_dir`, the next publication is refused once for each remembered table.** The history comes back without its fingerprints, and each refusal names one waiver.
