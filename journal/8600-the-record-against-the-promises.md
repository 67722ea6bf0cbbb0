# The record against the promises of 0.4.0

Component: testing. Status: record.

An independent model-run checker, which wrote none of the code, listed the promises, recorded what clients sent and got while nodes failed under load, and judged that record. Its scripts are not part of the project.

## The last record

Four records ran side by side on `76701c15c`, on 31 virtual cores, once each. Each had the seed, load and timing of its first record. **None showed a loss, a hang, or a number that differed from NumPy's.**

| Record | Sites, analysts | Jobs | Answers checked | Worst error | Faults | Forgeries caught | Violations |
|---|---|---|---|---|---|---|---|
| The whole consortium | 17, 200 | 1,155 | 325 | 4e-11 | 46 | 76 of 77 | One |
| The upgrade from `37c12290` | 5, 16 | 133 | 55 | 5e-11 | 21 | 63 of 63 | None |
| Models | 6, 6 | 183 | 41 | 2e-12 | 8 | 61 of 61 | None |
| Approved scripts, backups and a restore | 5, 8 | 120 | 112 | 3e-14 | 11 | 22 of 22 | None |

**The violation.** The leader was killed 121 s into a lender's outage. Of 66 jobs that waited for that lender, 36 then failed later than 130 s, and the last at 132.2 s. The check stays as it is, and the product misses it.
The judge named two of them, since it times only the jobs that came during the outage. The rest were counted afterwards. The brief's promise held: none failed early, and 129 other jobs completed meanwhile.

The whole consortium had 68 publications, two of them erasures. 57 resumed jobs completed, 20 of them on a failed job's versions, and 7 jobs outwaited the outage. 36 resumptions failed, rightly, since an erasure had taken their versions.
Of its 501 calls, 329 were answered. 98 were refused for privacy, 27 met a link that was being remade, 24 lost their version, and 17 found no leader for a minute while two coordinators were harmed.

**The missed forgery showed a hole in the load.** It changed the partner's date under a joined logit, and the answer still fitted. The client had left out the partner's column, as it may with a warning, and so in 15 of the 17 completed calls.
The load had begun to ask for that column's weights of evidence, because the filled column was often refused. So only two joined logits were really checked, both on first versions in the record of models. None was checked after a book had rolled, or among 200 analysts, and no joined validation was.
Nineteen joined ridges and PCAs kept their partner's columns.

## What the first records found

| Find | Breaks | How it showed | At `76701c15c` |
|---|---|---|---|
| A job whose step was open at a site when that site erased a borrower never ended. The site dropped the attempt and its reply, and the leader never asked again | Promise 4 | Eleven jobs in three records. Without any fault, eight of eight jobs with slow steps hung | Mended |
| A lone leader that was put back with its memory said 404 for a completed job, and gave its `request_id` a second job, which the sites did not run | Catching up before answering | A lead, below | It still does so until a site dials, here for 0.3 s |
| DuckDB's query scored a `TIMESTAMP` as the first bin, if the level was a time with a fraction | The same score in SQL and Python | A lead, below | Mended |
| A library job with a `model`, accepted before the upgrade and sent again after it, got 422 and not its job | One job for a `request_id` | 20 requests in two records | Mended |
| A sound dealer's `/health` was always 503 | 200 while it can serve | Every record with a dealer | Mended |
| A joined `Ridge` that a lender refused for too few rows raised `CrossSiteRows` | A true name for the error | Three calls | Mended |

## The promises

The brief's five, the rule that a fault may cost only time, and about 150 of the manual were listed for earlier releases, and [the manual](../docs/promises.md) has them by page. This release adds the following.

| Id | Promise | The record breaks it if |
|---|---|---|
| N1 | A lender stores any change. Each view serves its newest version with enough changes | A change is refused, or a job reads an older date than `publish` had reported for its views |
| N2 | A result names the date of each site's rows | A version has two dates, a date was never published, or the answer is not that of those exports |
| N3 | An erasure deletes the earlier versions before the command returns. Their jobs start again or fail, and none is repeated | A later job or release has such a version, a job hangs, or the row's bytes are on a disk |
| N4 | A linked dataset is the left join on the borrower, for any choice of lenders | The answer is not that of pandas' join |
| N5 | Links follow each publication, and carry on after a restart | A join fails after all nodes were killed, other than by a refusal or for an erased range |
| N6 | Borrowers go only to a partner for which the lender has opted in | A log shows them going elsewhere, or fails its audit |
| N7 | A joined logit equals the pooled one to 1e-9, and its AUC lies within its bounds | It does not |
| N8 | A job waits for `wait_for_sites` | It gives up sooner |
| N9 | A job that failed for want of a site can be resumed, on the same versions. Asking twice gives one job | It cannot, it has other versions, they were freed without an erasure, or there are two jobs |
| N10 | `only`, `without` and `where_able` cover just the lenders that they name | An answer has others |
| N11 | A shared model can be validated by that analyst, whatever fails | The grant is lost, or a figure is wrong |
| N12 | Nobody else can use it | Another's call is answered |

## The method

**The data** is a narrow cut of the tape: 15 of its 400 columns, with the grade, a term, a date, the default and the margin. The 14 lenders start with 148,000 loans in all, and end with 228,000. Each of three partners has four of its columns for 85% of the people.
One loan in twenty belongs to a person with two. In each of four quarters, a fifth of the first size arrives, 7% leave, and some default. Every third lender only appends.
The partners refresh all their values. One lender and one partner erase a person. One link is private. The sites admit only the library, and declare the outcome and two columns of segments.

**The load** is the Python client, with each HTTP exchange noted: summaries, ridges, PCAs, logits, scorecards, the library's three loops, linked and joined calls, sharing, validation, repeats, cancellations and forbidden scripts.
Half of the calls name a few lenders. A quarter wait for an hour, a quarter for three seconds, and every call that fails for want of a site is resumed. Three more clients keep asking each coordinator about earlier jobs.

**The faults** overlap: kills, pauses, old and empty disks, and links that are cut, one-way, reset or slow. One lender is dead for 145 s, and the leader dies meanwhile. One publication in five meets a kill.
At the end all nodes are killed at once, and every job is read again.

**The judge** sees only the record and the exports. It computes each answer by NumPy and pandas, on the exports of the dates that the result names. It takes a model's edges from the saved model, and computes its weights of evidence, its means and its coefficients anew.

## The first records

These are of `4933b2528`, but for the first, of `808d1a467`. They had three or six virtual cores of a busy machine, so a node took up to 40 s to restart.

| Record | Sites, analysts | Jobs | Answers checked | Worst error | Faults | Violations |
|---|---|---|---|---|---|---|
| A trial, seed 8601 | 7, 24 | 172 | 62 | 4e-11 | 34 | Only the checker's own mistakes |
| The whole consortium, 8602 | 17, 200 | 592 | 130 | 3e-12 | 34 | Two, below |
| The upgrade from `37c12290`, 8603 | 5, 16 | 114 | 44 | 5e-11 | 19 | The hang; the 422 |
| Models, 8604 | 6, 8 | 47 | 11 | 7e-14 | 24 | None, but no joined logit completed |
| Models, 8605 | 6, 6 | 109 | 32 | 1e-12 | 8 | The hang. It was stopped before its logs were read |
| Approved scripts, backups and a restore, 8606 | 5, 8 | 118 | 112 | 3e-14 | 12 | The hang |

With 200 analysts on six cores, 326 of 525 calls found no leader for a minute. So too few other jobs completed during the outage to show promise 5. The leader also changed once without a fault, which cost two jobs an attempt.
Both checks were left as they were.

**Where the checker was wrong.** Each of these alarms was traced before the check was changed:

- A partner's log adds the choice of ranges to its version.
- A result on a partner's linked columns alone names no lender's date. The judge now takes the dates that were served while the job ran, and that give its count.
- The library refuses some calls with `stop`, which the client turns into `TooFewRows`.
- After the upgrade an old job's `refusal` shows two further fields. All that it showed before must stay. A library job that was running at the upgrade fails with `SCRIPT_ERROR`.
- The rig skipped the changelog's steps on `currency` and `.rows`, did not quote an output's name, and sent a resumption in place of a changed submission.

A wrong guess: the hang was first blamed on the handling of a cancelled scan, which does reply. The first script did not repeat it, because its steps were too short to be open at that instant.

**Refusals that a modeller will meet.** After the books rolled, a joined logit on a bureau's score with filled gaps was refused in two of three tries without faults. With weights of evidence the call passed, but probably without that column.
A partner's erasure closed one lender's range for the rest of the record. The client of `37c12290` fails on most fits after the upgrade, as the changelog warns, but gave no wrong number.

## The leads

These are the results before any fix.

| Lead | Result |
|---|---|
| A machine that is put back with its memory serves its old ledger | True. A paused process stood for the snapshot, while a copy of its disks led a later term. A snapshot within one term was not tried |
| `refused-by-sites` does not stop a restarted ledger if no site dials | It calls itself the leader, but says 503 for the later job and for a submission. It is refused again within a second of a site's return |
| `ridge_cg` on three raw joined columns is refused as unstable | Not on five versions of another book, where it was within 2e-15 |
| A higher threshold, or a change to the library, denies every job | A threshold of 100 after a batch of 70 denied sums and fits, but not counts, with a true hint. The next batch ended that. A change to the library after a batch of 55 denied nothing |
| DuckDB's query and times with milliseconds | True for a `TIMESTAMP` column, and right for text |
| `means` of a test counts gaps as false | It does, as pandas does and the manual says |
| `mean((ts ^ 2) %% 97)` differs from NumPy's | NumPy differs from itself: 48.234 with `**` and 48.102 with `power`. Larkspur gives 48.234, the exact remainder of the correctly rounded square |
| A backup carries the consent to a loss | Not one of a stopped coordinator with `accept-loss` in its folder: after its restore, old disks were still refused. One taken while the consent is being applied was not tried |
| `accept-loss` does not drop a job whose report is damaged twice | True: it stays 503, and `backup` exits 1. That is K85 |
| Polars' 128-bit integers make `predict` panic | True, and still so at `76701c15c` |

## A second reading of the claim `freed`

Since jobs can be resumed, the project's checker cancels those that failed for want of a site before it requires one version and no stored reply. Commit `8c011a9e0` made it read the intermediates and the spill before that.
For those two it was as strict as before. It was laxer in three ways:

- It cancelled jobs that had been resumed too, which would hide a version that a resumption fails to free.
- Where no job had failed, versions could get the time of two waits.
- The trial on separate machines cancelled first, and so skipped the new check.

All three are mended, and the scenario `waits` passes with that. Nobody has read this change in turn.
That a job which nobody resumes or cancels lets go after a day is tested only in the ledger, by `JobTableTest`.

## Not reached

- The tape's width and size, traffic, and the planner's prices.
- Workers, sign-in, revocation, retention, archives, membership, wrong clocks, full or damaged disks, and writes lost in a power cut.
- Privacy beyond the logs' own counts, the audits and three forbidden scripts. Withdrawing an opt-in.
- A joined logit on a rolled book, and its validation, weights, standard errors and folds. A second dealer.
- `cutoffs`, `compare`, `check` and `score`. Segments by month. A wait of over ten minutes.
- Whether a refusal was needed. The judge takes any named refusal for lawful.
- An erased person's keys and hashes: the search of the disks looks for one cell of the row.
