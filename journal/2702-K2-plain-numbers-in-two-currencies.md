# K2: plain numbers in different currencies are added

Component: import. Status: superseded by [5200](5200-K2-a-site-states-its-currency.md).

**Found by** reading, when currencies were first compared ([1532](1532-a-site-announces-its-currencies.md)). **Still open.**

**How it shows.** One lender's `amount` is in euros and another's in crowns. If either writes plain numbers and names no unit, their sum completes. So it does if both write `kr` or `$`, and mean different ones.

**Why no fix is possible.** The files are byte for byte those of two lenders with one currency, which is the usual case. Each rule that we weighed refuses that case too:

| Rule | Also refuses |
|---|---|
| Every amount needs a unit | every plain export. Nothing says which columns are amounts |
| If one lender names a unit, all must | a spreadsheet with `€` beside another lender's Parquet file, and stored versions that answer today |
| `$` and `kr` need a code | every American spreadsheet |
| The lenders' means must be alike | a lender of larger loans. It would not tell dollars from euros |

**What was mended.** The second rule now holds for durations, where plain numbers are likely to be in another unit ([2307](2307-I7-durations-are-raw-ticks.md)). For money, lenders must agree to set `units`.

**Test.** `SettingsTest.plainNumbersAreNotPooledWithACurrency`, which is expected to fail.
