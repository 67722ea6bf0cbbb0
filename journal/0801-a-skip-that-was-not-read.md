# A list under `skip` that was not read

Component: import. Status: current.

Follows S9 and L13.

**How it showed.** A column under `skip` was imported if its schema was named `loan.schema.json`, `loans.json` or `schema.json`, or misnamed in any
way in `DATA` itself. So it was if the schema was a link to a disk that was not mounted, or had `skip` twice.

**Cause.** Only a site's folder was searched for misnamed schemas, and only for those that began with a dataset's name. A link that led nowhere
counted as no file, and the parser took the last of two keys and ignored what followed the first object.

**Fix.** `DATA` is searched too. While a dataset has no schema, an unread one that skips columns is refused. The parser refuses the other three.

**Tests.** `SourceFilesTest.columnsUnderSkipAreNotLetThroughByTheNameOfTheirSchema`, `UpCommandTest.refusesAMisnamedSchemaAboveTheSites`, and in
`SchemaTest` `aSchemaWhoseLinkLeadsNowhereIsNotTakenForNone` and `aSecondListUnderSkipDoesNotUndoTheFirst`.

**Cost.** A left-over schema with `skip` must be moved away from a folder in which some dataset has none.
