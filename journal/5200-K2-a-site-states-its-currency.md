# K2: a site states its currency

Component: import. Status: current.

**Problem.** Plain amounts in euros and crowns were added, and so were two lenders' `kr` or `$`. No file shows the difference ([2702](2702-K2-plain-numbers-in-two-currencies.md)), so the owner must be asked. The question was how little to ask.

| Option | What a consortium of one currency writes, for 400 columns | Against |
|---|---|---|
| The schema labels each number as an amount or not | 400 labels | Nearly all consortia gain nothing |
| `currency` in each dataset's format file | one line for each dataset and site | A new format file replaces the old one, and would lose it |
| **`currency` in the site's configuration; `not_amounts` only where currencies differ** | one line for each site | The local cluster has no option for it, and uses `units` |

The schema lists what is *no* amount, so that a column which is added later is refused, and not summed.

**Where it is checked.** `Catalog.map` refused the whole dataset, and compared all the holders on each of its calls. Now `MixedUnits` compares them when a script reads the dataset, and refuses an aggregate that
depends on such a column. `ColumnsRead` traces that through the recipe as the script wrote it. After planning would be too late, since a shared X'X has every column. Where units agree, an aggregate costs one test of an empty map.
A pooled run has no recipes, so it still refuses the dataset.

**What is stored.** The currency is one more entry in the map of units that a version already had, so neither the store's format nor the wire changed. A version keeps its currency, or a site that joins the euro would relabel its old crowns by editing a line.
A version that has none takes the configuration's. Otherwise the first site to publish after an upgrade would have stopped every job until the last had. Holdings thus no longer follow from a version's name, and `LeaderHandoff` compares the units too.

**Our wrong guess** was that equal named units are always safe to pool. `kr` at two sites can be SEK and NOK, and `cents` is no better. A sign is now read as the site's currency where it can be, and any other word is compared together with that currency.

**Turned down.** Letting `X["north", "amount"]` pass since it pools nothing: a loop over the sites would then add the currencies again. A job that names its `sites` passes.

**Deleted.** The special case for durations, which is now the rule for all units, and the draft's own comparison.

**Costs.** A spreadsheet with `€` beside another lender's plain file needs `units` in a trial, and so does an append of plain numbers to it. A ratio of two amounts is refused though its currency cancels.
A site that loses both its disks after it has stated a currency, and before it has published with one, gives its old export a new version's name, and must publish it.

**Tests.** `CurrenciesTest`, `MixedUnitsTest`, `UnitsRuleTest`, and `test_currencies.py` under the library.
