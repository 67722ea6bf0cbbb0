# A second look at control totals and currencies

Component: import. Status: record.

[5100](5100-L16-I4-the-owner-states-the-rows.md) to 5102 and [5200](5200-K2-a-site-states-its-currency.md) to 5203 were tried by a reader who had not written them: as an owner would, from the manual and the changelog.
The rules held for an export that is new. Nearly all the faults lay where a rule met something that the site had served already.

## Found and mended

Each has a test that failed first, in `UnitsRuleTest`, `TotalsRuleTest`, `ManifestsTest` or `ControlTotalTest`.

| Fault | Now |
|---|---|
| **Wrong number.** An upgraded site publishes its loans each month, but never its collateral. That table had no currency of its own, so once the site went from DKK to EUR its crowns were pooled as euros | A publication records the currency for every dataset of the version |
| **Wrong number.** A column that was empty when first published was never asked about, so a later month's serial dates were served as numbers | The served table settles a column only if it has numbers in it |
| **Lost rows, in a trial.** A manifest with lines such as `part-2.csv 600`, or those of `wc -l`, named no part and so said nothing: 600 rows of 1,200. `loans.rows.txt` and `loans.format.json.txt` were passed over | Counts and checksums beside a name are dropped. Such a `.txt` is refused, unless the right file is there too |
| An upgraded site that lost both disks never served again by itself. Its old export now gave another version's name, so no publication could match, and the message listed the same rows twice. That lasted while any dataset was not published again | If the rows without their currency give the missed version's name, they are that version. One in another currency still does not match |
| The same site did not even start if it had incomes between 10,000 and 65,999 and no schema. The schema that it asked for then changed the hash of its schemas | A dataset that it served before the loss is not asked about |
| The changelog's own step, a schema of only `not_amounts`, was refused for such a column, and made the columns take the file's order | The kinds come from the served table, and a schema with the same `skip` keeps the order |
| With both copies of a table lost, a stale `.rows` beside the right export kept the site down. Without one, so did a last borrower called Max | A rebuild is checked to the bit, so it reads no total and doubts no line |

**Options for the version's name.** Leaving the currency out of every name would be simpler, but a site that lost its disks after it joined the euro would then serve its old crowns as euros. A field of its own in the ledger's record
needs a change of the wire for a case that passes with the first publication. Recording the currency at the first start would rename the version under running jobs.

**A wrong guess.** We first meant to carry the old order of columns into any new schema. But the same columns as before is just what a misspelt name under `skip` gives, and that must stay an error.

## What held

- An upgrade of two real sites and a coordinator from 0.3.0, then EUR against SEK, `not_amounts`, and a monthly append: without a total, with the whole book's, with the right one, and repeated.
- With one column in two currencies, and a partner: 21 scripts, 4 of them approved too, and 17 calls of the library. None that depends on the column was answered, whether as a weight, a filter, a label across sites or a weight that
  turns nonzero late in a loop. Those beside it were, but for `scale(X)` of all columns and `X["north", ]`, which 5200 chose to refuse. A joined ridge equalled NumPy's.
- `.rows` with any line ends, blank lines and spaces. An empty one, or `loans.ROWS`, is refused by name. Plain files need no setting in `cluster up --data` and `run --pooled`.

## Left

- Between the upgrade and its first publication, a site that changes `currency` relabels what it has. Nothing stored can tell.
- A stored `$` was recorded as USD, and stays so at a Canadian site. A stored `kr` does not match after both disks are lost. The changelog says to publish both again.
- A site that starts anew with other rows than it served is not asked for kinds. It serves them only with its operator's consent.
- A trial passes over a `manifest` or a `.rows` that is not beside its dataset under that name, and a count that JSON gives as a string. A real site then lacks its total, and says so.
- A stale `.rows` stops a site that starts anew, though it has the rows that it served. That export is not yet known to be right, and the message now suggests the cause.

## The replaced tests

Each rule was taken out, and the tests that should notice were run.

| Taken out | Failed |
|---|---|
| comparing the count | all 8 flaws of `ControlTotalTest`, which stands for `SubtotalsTest`, and 2 of `EachRowOnceTest` |
| labelled lines, and equal parts | 10 of 17 in `SummaryLinesTest`, and 15 of 42 in `EachRowOnceTest` |
| an append needs keys | all 4 of `nothingIsAppendedWithoutKeys` |
| possible dates | 6 of 11 in `PossibleDatesTest` |
| the site's currency; and then also that one holder's unit binds all | 3 of 4 in `CurrenciesTest`; and then K2's own |
| 16 bits as stored | `aFloatOf16BitsIsReadAsItIsStored` |

We agree that K16's old test was wrong: its cells are as well 60 salaries. Its successor is stricter, since it allows neither guess. The draft's deleted test of two currencies is covered by `test_data_files.py`, pooled and on a cluster.
One test was too weak: `whatWasServedIsRebuiltWithoutATotal` states a currency in its "old" site too, which hid the fault of the version's name. The Python tests of 16 bits and of ticks were read, and not run without their rule.

## Earlier cases

33 end-to-end cases of earlier bugs in import, publishing and rebuilding were run on the two changes as they were merged, before the mendings above. All pass: I1, I2, I4 to I13, V1 to V4, N1, N3, N13, N17, N19, L7, L13, G2, G12's publication,
G13, G15, T7, P7 and X10's schema. Their real sites were given a `currency`, and their exports a `.rows`.
The deliberate change replaces I3 and I14, which append without keys; 5100 names the tests that hold them now. Those two were not run again, nor were X2, T8, T11 and H4.

**Not tried.** Real exports of Spark, Redshift or Databricks; linked datasets and the joined logit beside two currencies; a repeat of a job from before the upgrade; three coordinators; exported SQL.
