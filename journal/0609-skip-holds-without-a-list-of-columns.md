# `skip` holds without a list of columns (S9)

Component: import. Status: current.

**How it showed.** With the schema `{"skip": ["national_id"]}`, the column was served after `cluster up`, and after a later publication.

**Cause.** A schema without `columns` was taken for none when it was saved, drafted over, or carried to the next version.

**Fix.** All three keep `skip`, and so does `larkspur schema`, which used to write over it. A draft does not read skipped columns.
A name under `skip` that the file lacks is refused where no list of columns would catch the column that was meant.

**Tests.** `PublishingTest.aColumnUnderSkipStaysOutOfLaterVersions`, `SchemaTest.aMisspeltNameUnderSkipLetsNoColumnThrough`,
`UpCommandTest.passesOnASchemaThatOnlySkips`, `PooledRunTest.aColumnUnderSkipIsLeftOut` and `SchemaCommandTest`.

**Cost.** Nothing. A column that an earlier release has let in stays until the dataset is published with its schema.
