# T7: a site stayed down, and its error named no file

Component: store. Status: current.

**Found by** an independent model-run test of a site's disks.

**How it showed.** One flipped bit in `publications.json` ended the start with a parser's message, though the history was sound. And a site whose disk was full of an import's drafts could not mend its log's torn line.

**Cause.** The list was parsed, twice, before anything could mend it. The drafts were deleted only after the log had been opened.

**Fix.** The list has checksums and three copies ([G2](2002-G2-an-old-mark-disk-drops-publications.md)), and no migration runs if one of them is sound. The drafts are deleted first.

**Tests.** `SiteFilesTest`.

**Cost.** None beyond G2's. A list of format 5 that does not parse at the upgrade is refused by name, and not mended.
