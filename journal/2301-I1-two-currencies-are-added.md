# I1: two currencies were added if a header differed in case

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** South had `AMOUNT` in CAD, and north `amount` in USD. The sum completed.

**Cause.** The header was matched to the schema, but the keys of `units` and of the rare values were not. A unit that was no ISO code or known sign was never compared.

**Fix.** `ColumnNames.byColumn` matches both settings as a header is matched, and refuses a name that is no column. Every unit of an imported column is compared: `eur` as EUR, and an unknown one as it is written.

**Test.** `SettingsTest`: `everyUnitIsReportedUnderTheSchemasName`, `aUnitOfNoColumnIsRefused`, `rareValuesAreMatchedToColumnsAsTheHeaderIs`.

**Cost.** Lenders whose cells say `months` and `Monate` now conflict. A version that is already stored keeps the units it had, until it is published again.

**Tried, or turned down.** Refusing every stale name would stop an owner who drops a text column, since rare values carry over. Those go with their column. A unit does not, since its column may only have been renamed.
