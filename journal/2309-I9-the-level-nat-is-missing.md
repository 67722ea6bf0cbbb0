# I9: the level `NAT` became a missing cell

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** 400 of 600 cells were missing.

**Cause.** pandas' `NaT` was a mark in any case, and in any kind of column.

**Fix.** `cells.json` lists `NaT` among the marks that hold only outside text, where case counts. The client and its SQL read the same table.

**Test.** `SettingsTest.onlyPandasSpellingOfNatIsMissingAndNotAmongText`.

**Cost.** A schema that was drafted without the level must be given it.
