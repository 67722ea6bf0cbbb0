# V2: Manifests are read

Component: import. Status: current.

**Problem.** An export whose manifest listed four parts and 600 rows was served with three parts and 450. Manifests were passed over with the notes and checksums.

**Decision.** Every record of an export's parts is held against the folder, at a trial too. One that counts the rows is a control total ([5100](5100-L16-I4-the-owner-states-the-rows.md)).

| Record | Gives | |
|---|---|---|
| Redshift's manifest | parts, and with `VERBOSE` their lengths and rows | Its manual says that with `HEADER` the count includes the header lines. Text parts need a header here, so a plain comparison would have refused every such export. Either count passes, but only if the lengths are given and match. No real Redshift export was tried |
| Parquet's `_metadata` | parts and rows | Read with Parquet's own structures, a row group at a time, since the site itself asks whether there is a total and does not load DuckDB. Tried with a partitioned dataset from pyarrow 25 |
| Databricks' `_committed_` | parts that were added | Only absence is refused. Old markers are deleted in time, so a part that none lists may be sound |
| any other manifest, in JSON or as lines | whatever names of data files it has, and a count under one of three usual names | It is a list of parts only if it names one that is there. Otherwise `"from": "tape.csv"` would be an absent part |

**Weighed.** Refusing every manifest of an unknown form would stop exports that work today, and a real site still needs its total. Counting each part's rows
against its own entry would name the short part, but its length does so already, before any row is read. Files of checksums are still passed over.
