# I2: marks for missing cells were ignored in Parquet

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** With `"missing": ["9999"]`, a mean score was 2,542 for 678.

**Cause.** Marks were compared as text, and a typed column has none. `9999.0` in CSV was missed too.

**Fix.** `MissingMarks` reads each mark as a value of the column's kind, and both readers ask it. A 32-bit column is compared in 32 bits. A cell that equals one of two readings of a mark is refused.

**Test.** `SettingsTest.aMarkStandsForItsValue`.

**Cost.** One more call for each typed cell; not measured. The mark `9999-12-31` is midnight, and does not cover a later time on that day.

**Tried, or turned down.** By value alone, `00000000`, a usual mark for no date, would make every 0 in the file missing. A mark with leading zeros stays text.
