# I15: an append that was repeated after a correction or an erasure doubled its rows

Component: import. Status: superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md).

**Found by** an independent model-run test of publishing.

**How it showed.** A month without keys was appended, an earlier borrower was erased, and the append was run again: 2,659 rows for 2,359.

**Cause.** The site looked for the file's rows in the present table, at the places where the dataset had once grown. Any change to those rows, or before them, hid them.

**Fix.** The store's record keeps two hashes of each such file, of its cells and of its bytes, written with the publication (`AppendedFiles`). The old comparison stays for rows that came in a whole publication or before the upgrade, and now also covers a dataset's first rows.

**Tests.** `AppendTest.aRepeatedAppendIsKnownAfterAnErasureHasMovedItsRows`.

**Cost.** An appended file without keys is read once more.

**Rejected.** Comparing with the fingerprints of earlier tables, which needs no new state: the last step of an erasure deletes them.
