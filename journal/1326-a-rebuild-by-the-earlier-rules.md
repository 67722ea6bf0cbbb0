# A rebuild by the earlier release's rules

Component: store. Status: current.

Found by a tester of the operator's tools.

**How it showed.** `0783a52b` imported a Parquet file with nanoseconds, or with an endless date. After the upgrade the site lost its state disk, and never started again,
though it had the very files that were published.

**Cause.** Each fix to the import changes what some file gives, and a rebuild must give the recorded digest.

**Fix.** Where the present rules do not give that digest, the rebuild tries the previous release's (`ImportRules.EARLIER`). No publication uses them.
A tester of this fix found that the newer checks of a schema still applied, such as that a skipped column exists. They no longer do.

**Tests.** `RecoveryTest.aTableThatAnEarlierReleaseMisreadIsRebuiltAsItWasPublished` and `SourceFilesTest.theEarlierRulesTakeSchemasThatAreNowRefused`.

**Cost.** Such a table, or a copy that really is damaged, is read twice.
