# I4, I7, K2 and K16: four misreads that no file shows

Component: import. Status: superseded in part by [5100](5100-L16-I4-the-owner-states-the-rows.md).

**Found by** independent model-run tests of the import, and a review of its admitted limits. **Still open** where the owner says nothing.

Each wrong file is also a right file of another owner, so a rule that refuses the one refuses the other. One setting settles each.

| Bug | The same bytes are also | Settled by |
|---|---|---|
| I4: `part-2.csv` is a later export of the loans in `part-1.csv`, with new balances and no key | a second month's statements, which the owner means to publish | `rows`, or a key |
| I7: Arrow sorted a frame whose key pandas stores as a range | a frame that was in that order. With pandas 3.0.6 and pyarrow 25.0.1 we wrote both, and the files were equal byte for byte | `preserve_index=True` as the table is made |
| K2: plain amounts in two currencies | two lenders with one currency ([2702](2702-K2-plain-numbers-in-two-currencies.md)) | `units` |
| K16: 45322 is a date | an income | the kind `date`, with `day_zero` |

**Mended.** No setting settled K16: under the kind `date` a serial number was only refused. `day_zero` now reads it. It has no default, since workbooks count from 1899 or 1904, and SAS from 1960.
Only five digits count, because 2024 or 202401 may be a year or a month. The setting is an error if no column is a date.

**Weighed, and not built.** Doubting a range of keys when some column is sorted would refuse every book whose keys follow its dates. Doubting two parts that share a whole column would refuse every panel.

**Tests.** `SettingsTest.serialNumbersInAColumnOfDatesCountFromTheStatedDay` and `EachRowOnceTest.theNumberOfRowsShowsACopyInWhichEveryRowChanged`.
`EachRowOnceTest.soIsOneInWhichEveryRowChanged` and `RecordedByTheFormatTest.aKeyStaysWithItsRowWhenArrowSortsTheTable` are expected to fail.
