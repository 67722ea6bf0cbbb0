# Twelve rolling months

Component: disclosure. Status: current.

## A date belongs to a dataset, and not to a version's name

| Option | |
|---|---|
| In the version's name | It would reach every result with no further code. But a site that has lost a publication catches up by publishing the same rows, and would also have to know their date |
| One date for the version | A folder of branches would then date last month's loans |
| The day of publication, if none is given | A cluster started today could not go on to publish last year's months |
| **Beside each dataset, and only if stated** | The same rows take a later date and keep their version, tables and links |

A first version has no command to carry its date. Rather than a setting, `publish --as-of` without a folder dates what the site has, which also serves upgraded sites and corrects a mistyped year.

## The runs

`test_rolling_months.py` has seven lenders from 32% to 1% under the library, with `bad` declared, and views by `issued` and `term`. Each month 2.8% of the loans arrive, 2.5% leave and some default.
Twelve kinds of call go through `where_able()`. Every answer that was given equalled pandas' or scikit-learn's on the rows of the dates that it named. Each line is one run.

| Code | Loans | Months | Calls refused | Mean age in months, by rows: whole book, by `issued`, by `term` |
|---|---|---|---|---|
| Before versions could wait | 200,000 | 1 | 11 of 12 | |
| The first rule of cover | 200,000 | 12 | 3 of 144 | 0.3, 6.5, 4.3 |
| Cover over all the months since a view's version | 500,000 | 4, then stopped to find the cause | 4 of 48 | |
| That, and lenders left out on trial | 200,000 | 12, with nine of the calls only quarterly | 0 of 72 | 0.3, 1.5, 1.2 |

The second line's few refusals hid its fault: the view by `issued` never advanced at any lender, so every index was of the first month's rows, and right for them. Only the table of dates showed it.

The refused calls:

- `validate`, from October to December at 200,000, and in March and April at 500,000: "some lender has too few rows of each class".
- `psi` of the score, in February and March at 500,000: one bin held 23% of a cohort.

A lender serves a version once about 50 of its defaults have changed, which is enough for a total and too few for bands. So **a publication can still take an answer away**, unless that lender is left out.
The refusal names nobody, and the first guess, the smallest lender, was wrong: at 500,000 only the fifth of seven logged too few new rows. The smallest had not advanced at all.
`where_able` now leaves out the smallest dated lenders one after another, and takes back each that it can. In the last run seven of the 72 calls left out one lender. With a plain client those fail.
The lender with 1% served its first version all year.

## `NEWEST`

The design's part for the newest loans gives away the departed by bin (7100), and would need a new operator on rows. `NEWEST` is instead the last declared period that has rows, so it is as fresh as the view by that date.
