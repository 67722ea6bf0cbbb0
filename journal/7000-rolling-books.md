# A version serves once it has cover, and each view has its own

Component: store. Status: current.

**The problem.** Under the library a book whose loans are repaid could not be published: 1,000 new rows counted as 32, since dropped rows of a one-column dataset cancelled equal new ones (U3).
An append with 40 defaults was served at once, and the default rate was then withheld for good (U2). Matured labels counted for nothing, so after any rewrite the rate needed 50 defaults among *new* loans, which have none yet.
Erasing a borrower took four steps, one of them a shell loop.

The design (rules 3 to 7) was attacked first, in [7100](7100-an-attack-on-the-rules-for-versions.md). This entry says what was built, and where that departs from it.

## Three questions, and who answers each

| Question | Answered by | When |
|---|---|---|
| Can any combination of totals rest on few rows? | `CoverRule`, on the `ClassTable` | at publication |
| Would the view lose answers by moving on? | `Needs`, on the `Turnover` | at publication |
| Does this bin, level or sparse column rest on enough changed rows? | the part rule, as before | in each job |

The brief asked for one rule, and for the third to go. It cannot: the design's own rule 5 is that check, the proof does not reach bins, and table X's cases are about bins.
What changed is that the second question is asked with the third's numbers, so a version is not served into a refusal.

## Departures must count in each job too

The design accepts that "a past year loses its amounts by bin when its view advances". In the engine it loses more. A job is judged in every part of its cut, so one past year without new rows denies every cohort on that column, PSI included.

| Option | Verdict |
|---|---|
| Views by time never advance | every out-of-time test stays at the first version |
| Trust the version's cover, and skip the job's check | one departed borrower's income by bin: X6 |
| Keep the earlier version, and survey both | twice the passes, on Spark workers too, and no way to erase |
| **Copy a sample of the departed rows into a small table** | chosen. The job's own recipes are evaluated on it, at the gateway |

Matured rows are copied twice, with their flags before and after, and count only in the sets that they enter. A tag for each flag was planned first. It would have counted a change from 0 to 1 as new among the rows whose label is *known*, which it is not.
The sample has a quota for each group. An even sample of a million arrivals would show a flag of 0.1% as 32 rows, and the version would wait for ever.

An existing test caught a leak in the first build. A bin needs one new event, and the one *departed* default passed for it. Departures now stand in only where 50 rows of the bin have left.

## The bound on cover took three tries

| Bound | Result |
|---|---|
| The design's: a record for rows, and another for defaults | 221 of 1,500 drawn histories leak (7100) |
| One record of part × outcome, each group splitting the classes | on paper: once a view has been served its classes are pure, so a second view never gets cover from matured labels |
| Pool the rows of all classes that *moved alike* in this version's groups | safe, but views starved. In twelve months of 200,000 loans the view by time never advanced at any lender: "42 of 50" each month, since the whole book had taken that month's movers |
| **Pool those that moved alike since the view's own version** | chosen |

The last needs each row's whole path, which the sum of a random mark for each served group gives in one cell. Two rows moved alike if that sum changed by the same amount.
Groups are set aside from the last, each with cover given all the others. Adding them in order of size, as the model does, refuses an ordinary month with young loans unlabelled, for which another order is a proof.

`DrawnHistoriesTest` runs 40 hostile histories through the real store, at a threshold of 3, and searches every combination. With the cover rule's verdict ignored, and all else left, it fails at the first history.
A lender of 4,000 loans now advances each of two views 3 to 8 times in twelve months.

## Which flags hold a version back

U2 asks that an undeclared flag keep its rate. If every flag did, one of 0.1% would hold a lender of 50,000 loans for about two years.
So every flag holds the book back if it declares no outcome, and otherwise only those at least as common as the outcome. A rarer one loses its mean until a step has 50 of it.

Departures alone need 400 rows, not 50. With 60, the book would move on and leave each column one bin.

## Other departures from the design

- **Folds stay fixed by the key.** Drawing them anew gives fresh equations for rows that did not change (7100, H), and makes a held-out fold wrong on every other version. So nothing needs refusing.
- **No part for the newest loans.** With amounts it gives the departed by bin (7100, D).
- **A cohort on two columns is outside the proof.** After both views are served, the classes are the crossed cells, so it would never have cover. It takes the newest version that both serve, under each job's checks.
- **A first version's views are taken as served,** and their classes are made at the next publication. That is also the whole migration: an earlier release's batches are marks like any other. A first import costs nothing more.
- **An erasure at a site that admits any script serves at once,** though it differs in one row. Such a script could read the row anyway.
- **A partner with links does not wait,** since its ranges follow the lenders.

## Attacked once it was built

Someone who had not built it subtracted versions on a real store, and got one borrower's value in these ways (`SubtractedVersionsTest`).

| Route | Mended by |
|---|---|
| New loans owe their whole amount, and one old loan leaves: the change in amount less balance is its repayments | two columns must also differ among the rows that hide a rewrite. The price: `balance` is refused in a step with under 50 departures |
| A thin bin times each side of a matured flag passes, and the two add up to the bin | each set is judged without its flags too |
| 200 flags are set, and 199 of them are cleared or leave a month later. Or new loans lose their flag | a row that came or matured in the last step does not count in the next, unless its label becomes known or a declared outcome changes. A longer cycle stays open |
| Loans return under new keys with one cell changed | two rows are one loan if they agree in any two of the eight most varied columns, and chance explains that in under 0.5% of rows. One column alone would cancel honest arrivals once many rows leave, so a loan that keeps only one still counts as new: K61 |

## What it costs

Three million loans of 40 columns, with two views, a declared outcome and 8 other flags. Each month 2.8% arrive and 2.5% leave. The heap was 192 MiB, on four hyperthreads that other work shared. One run of three months each:

| | A month's publication | Tables on one disk | The list of versions |
|---|---|---|---|
| Any script | 7 to 9 s | 156 MiB | 1 kB |
| Under approvals | 17 to 23 s | 166 MiB | 160 kB more for each of twelve versions |

The comparison and the classes run on one thread, at about 3 µs a row. An append under approvals now reads the flags and segments of all rows, where it read none.

## What stays open

[8100](8100-a-version-serves-some-cuts.md) has since mended the second, third and last of these.

- **A validation can still be lost.** The bands of a score need 50 changed events each, and a book moves on with 50 to 105 in all. A small lender is then left one band, and `validate` and `cutoffs` are refused.
- Quarterly segments hardly ever advance, since each past quarter needs 50 changed defaults.
- A view waits for good once a part is nearly repaid, or has stopped changing after it once did. The owner must merge its cuts.
- An erasure closes a past year until further loans leave it, and the whole book unless it comes with enough new and matured rows.
- A bin is compared with the view's last version only. Rows that arrived two versions ago and all but one left can be told from the version before that.
- An approved script's cohort is not known when it pins, so it cannot use a view's older version.
