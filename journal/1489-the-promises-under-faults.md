# The promises under faults, after the store's fourth format

Component: testing. Status: record.

Since `46d2fcaa` the archive holds tables ([1420](1420-the-archive-holds-tables.md)), membership is in the ledger ([1430](1430-membership-is-an-entry-in-the-ledger.md)), jobs are kept beside a snapshot
([1431](1431-jobs-kept-beside-a-replaced-ledger.md)), an attempt is closed after its end is stored ([1432](1432-an-attempt-is-closed-after-its-end-is-stored.md)), a block's checksum is verified after its
arithmetic ([1481](1481-noise-in-vectors-and-one-copy.md)), and a site could slow its passes further, which was [taken out later](1484-slower-passes-at-small-sites.md). So the second checker ran again, at `16f99afa`. The promises' ids are those of [1402](1402-past-verdicts-and-fault-runs.md).

## The runs

Each ran once, on a fresh seed, on five cores of a busy machine: 3 lenders and a partner, 12,000 rows, 80 ms, 40 analysts, two short jobs a second, and publications throughout.
Each ends by killing every node and reading every job again at every coordinator.

| Seed | Plan | Faults | Jobs | Resumed | Answers compared | Worst error | Violated |
|---|---|---|---|---|---|---|---|
| 81401 | `chaos` | 11 | 263 | 55 | 188 | 1.6e-14 | none |
| 81402 | `chaos --coordinators 1` | 13 | 278 | 54 | 201 | 1.6e-14 | none |
| 81403 | `leaders --mix carried --period 15` | 6 | 261 | 87 | 169 | 3.5e-15 | none |
| 81404 | `sites` | 9 | 295 | 0 | 202 | 1.0e-14 | none |
| 81405 | `outage` | 2 | 650 | 36 | 385 | 7.4e-14 | none |
| 81406 | `chaos --approved`, trusting members | 17 | 282 | 70 | 203 | 3.8e-15 | none |
| 81407 | flipped bits | 2, and 8 of bits | 232 | 0 | 178 | 3.2e-15 | none |
| 81408 | `quorum` | 2 | 285 | 48 | 210 | 1.1e-14 | none |
| 81409 | `flap` | 2 | 541 | 0 | 354 | 5.6e-15 | none |
| 81410 | `crowd` | 0 | 398 | 0 | 303 | 2.2e-14 | none |

- The runs from 81406 on had `LARKSPUR_WARM_UP=off`, to save a minute each. That was chosen before any of them began.
- In 81405 only the partner was away, since the plan takes a lender too only when it is longer. 92 jobs failed as `SITE_UNREACHABLE`, none too early or too late.
- In 81406 the checker's calls of `approve` were given `--trust-members`. Every script could be approved, and one without an approval was denied.
- The checker flips no bits, so 81407 added a plan, under the same judge. Every 8 s it changed one cell in 1,009 in the first half of each table of a running site, and twice it then killed the site.
  All eight were noticed. 24 fragments failed on a damaged block, the sites wrote their tables again, and no job failed for it or began a new attempt.
- Apart from those, no node logged an error.

Three plans ran again at `a7ee9d40`, on eight cores each: `chaos` on seed 81411, `leaders` on 81412 and `sites` on 81413. They had 36 faults and 793 jobs, and no promise was violated.
The worst of the 555 answers compared was off by 4.1e-12.

## What these runs do not show

- No run adds or removes a site, upgrades a store, or makes the ledgers differ. So they say nothing of a removal, of the migration, or of jobs that only one ledger has.
- No run damages a table's copy in `mark_dir`, or aims a kill between a script's end and its commit.
- A lender's table here has at most five blocks, so the longer pauses between passes hardly show. H12 needs a larger run.
- No workers, no masked exchange, and not 200 analysts on 17 sites.

**A doubt from reading.** `BlockWorker.sweep` reaches `checkBlock` unless a stacked product or sum throws. If a damaged cell could make one throw, its jobs would fail and not carry on, and the damage would
wait for the background check. No answer would be wrong. We found no cell that does so.

## Promises that the list states wrongly

| Id | The list says | The documents now say |
|---|---|---|
| B3, D39 | No row ever leaves | Against analysts only under approvals, and the coordinator is trusted. S1 and S5 are open |
| B5, D10 | Other jobs proceed | The same, but H12, H18 and H26 are open exceptions |
| D13 | A site's fault costs no attempt | Unless the site lost the job's version, as with its `mark_dir` |
| D14 | Jobs carry on under a new leader | Unless they had stored nothing, as in their first second |
| D21 | A site without its `state_dir` imports again | It writes its tables again from their copies, and needs no source file |
| D23 | Nothing is computed from a damaged block | Nothing that is computed from one leaves or is kept |
| D28 | `RssAnon` is within the budget and 1 GiB | And 12 MiB for each scan thread where there are over 11, and up to 52 MiB for reading ahead |
| D33 | Predicted loops give the script's result | No loop is predicted, and the page on prediction is gone. `loops=predict` changes nothing, so the checker's predicted jobs are stepped ones |
| D38 | Ended jobs are kept 30 days, 100,000 jobs or 64 GiB | Always 30 days. An analyst whose share is full gets 429, and no job displaces another |
| D41 | No two rows make 90% of a cell | Also, those outside the 49 largest add up to 2^-10 of the 49 |
| D44 | An approval covers every plan | A site may refuse an honest job whose sizes depend on the data. A logistic fit needs `--trust-members`, and masked exchange cannot be approved |
| D50 | A removed site is admitted to nothing | By a coordinator that does not list it. It joins again under any leader that does |
| D58 | The estimators give what statsmodels would | Standard errors are exact or NaN |
| D27, D32 | Their source is `operations` | `publishing` and `data` |

D64 to D69 are still not built.

## Promises that the list lacks

| Source | Promise | Check from outside |
|---|---|---|
| changelog | All that was stored opens in every later release, and versions keep their names | upgrade each release's cluster |
| changelog | A site that is killed or runs out of room in its migration goes on at its next start | kill meanwhile |
| operations | With the same protocol, nodes may be upgraded one at a time in any order. Other protocols are turned away, and `/health` says so | roll under load |
| publishing | A table's copy is on disk before its version is served, and either copy mends the other | damage each in turn |
| publishing | With both copies lost, a site takes only a source file that gives the same rows, or does not start | lose both |
| publishing | Dropping over a tenth of the keys needs `--allow-dropped-rows`. An empty file is always refused | publish a month alone |
| publishing | A restart on a changed `source_dir` publishes nothing. A site that starts anew refuses far fewer rows | change it |
| publishing | A new dataset's publication succeeds only once the ledger has it | cut meanwhile |
| publishing | After a schema is lost, a file without one is refused | delete it |
| data | What looks like data is read or refused, and never passed over. An ambiguous date or number stops the import | stray files |
| operations | Jobs do without a site's rows only after its removal is in the ledger. One outdated file removes nothing, and two coordinators can remove a site | edit under faults |
| operations | A new site stops no job, and is needed from its first connection | add under load |
| operations | Ledgers that differ are found within a minute. A replaced one keeps the jobs that only it had, and gives them to the others | spoil a ledger |
| operations | A lone coordinator survives one damaged place, and does not start on a lost ledger without `accept-loss` | flip bits |
| operations | A leader that stalls for 30 s gives way. A site whose disk stalls counts as unreachable | freeze a disk |
| operations | A log that lost anchored lines serves nothing. After `record-loss` every audit exits 1 | roll back both copies |
| operations | `state_dir` and `mark_dir` are closed to other users | look at the modes |
| recovery | Sites keep an attempt's versions until its end is in the ledger | publish, and kill before the commit |
| limits | No analyst takes all of the jobs' memory, the connections or the space for results | one greedy analyst |
| security | `approve` refuses a script that another member can steer, unless told to trust them | hostile scripts |
| language | Arithmetic on a text column's codes is a `SCRIPT_ERROR` that names it | scripts |
| changelog | A fit's recorded script means the same after a publication, or fails by name | add a level |
| changelog | Weights reach a model's bins, fills and limits. A scorecard's table gives every score | compare |

## A changelog that was ahead of the code

It said that backups named like `backup/`, `archive/`, `old/` or `loans.bak` are left alone, while the page on data said that `backup/` is refused. At `16f99afa`, `run --pooled` refused all four.
We took that for a false promise. But the rule is in `d66dbb37`, which was merged after these runs began, and which they did not test.
