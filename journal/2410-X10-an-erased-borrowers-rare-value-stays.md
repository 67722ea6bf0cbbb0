# X10: an erased borrower's rare value stayed in the stored schema

Component: disclosure. Status: current.

**Found by** an independent model-run test of erasure. [2607](2607-M7-kept-versions-fill-the-workers.md) has its other half, the rows that workers kept.

**How it showed.** After all the manual's steps, the employer that only the erased borrower had was still in a `.schema` file on both disks.

**Cause.** A draft lists rare values, and each version handed the list on to the next.

**Fix.** The import notes which listed values it meets. A publication with `--allow-dropped-rows`, which every erasure needs, keeps only those, even if its folder brings the old list.
The hash by which a site knows its schemas now leaves such values out, so that one full export still stands for many appends.

**Test.** `DroppedRowsTest.aRareValueGoesWithTheLastRowThatHasIt`, and `test_erasure.py` on a cluster.

**Cost.** A forgotten value that comes back stops the import until it is listed again, like any new one.

**Turned down.** Keyed hashes of the values would cost nothing at later imports, but whoever has the site's secret could test a guess for ever. Pruning at every publication would forget values that an owner listed ahead of time.
