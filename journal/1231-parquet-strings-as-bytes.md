# Parquet strings that are stored as bytes

Component: import. Status: current.

Of the class of W1.

**Showed.** Hive and Impala store strings without marking them as text. `Zürich` was read as `Z\xC3\xBCrich`, and `O'Brien` as `O\x27Brien`. Under a
schema that another site had drafted, with `"*"` among the rare values, those rows became `(other)` with no error.

**Cause.** DuckDB escapes bytes when it casts them to text.

**Fix.** `ParquetReader` decodes them as UTF-8, and escapes only a cell that is not. A value that the schema lists in its escaped spelling keeps it, so
a schema that an earlier release drafted means what it did.

**Test.** `stringsThatAreStoredAsBytesMatchTheirLevelsAndThoseOfEarlierDrafts` in `SourceFilesTest`.

**Cost.** A table in which such rows became `(other)` is served as it is, and [rebuilt so](1326-a-rebuild-by-the-earlier-rules.md). Publish that file again, as in
[1130](1130-parquet-names-and-dates.md).
