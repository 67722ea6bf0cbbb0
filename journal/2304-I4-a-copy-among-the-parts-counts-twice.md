# I4: a copy among the parts was counted twice

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** `Copy of part-1.csv` gave 800 rows for 600, and the parts' concatenation 1,200.

**Cause.** A copy was known only by a name that began with its original's.

**Fix.** `PartContents` adds up a hash of each part's decoded rows, and refuses a keyless part that equals another or several neighbours together. The new setting `rows` settles it.
`PartNames` also refuses words before a numbered part's name, a link to another part, and, without a schema, an unnumbered file among numbered ones. `CommitMarkers` reads Databricks' record of replaced and uncommitted parts.

**Test.** `EachRowOnceTest`: `aCopyAmongThePartsIsNamed`, `aLinkToAPartitionIsNoOtherPartition`, `onlyCommittedPartsAreRead`. The markers in that test are written by the test, not by Databricks.

**Cost.** Tiny keyless parts that are equal by chance need `rows`. A copy that was edited and has a part's kind of name is still read, and so is one in another partition.

**Tried, or turned down.** Refusing all equal parts stopped `TableImporterTest`, whose parts repeat one row. Such a part shows by itself that borrowers share rows, so it is exempt. Counting the rows that parts share would refuse any table of a few flags.
