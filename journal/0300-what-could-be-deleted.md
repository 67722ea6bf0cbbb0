# What could be deleted, and what could not

Component: testing. Status: current.

**Problem.** The aim was to end with no more Java outside the tests than the 61,872 lines of `da25af2`, by
deleting mechanisms. There were about 66,000 before predicted loops, which added about 3,800. **The aim was missed.** This entry
records what went and what was examined and kept, so that the next search can start further on.

## What went

| What | Lines | What it cost |
|---|---|---|
| The shaper's own selector loop, timers and connection states ([0044](0044-a-userland-shaper.md)). It uses blocking sockets. | 359 | CPU; see below |
| The same options, output and exit codes in every command; a second compensated sum | 115 | nothing |
| Methods that nothing called, found from the compiled classes | 45 | nothing |
| A second checked exception that every caller of an import passed on | 32 | nothing |
| The coordinator's own atomic writes, strict JSON and detection of a changed file. It shares the site's. | 25 | `protocol` depends on Jackson |

The shaper was timed on 14 links of 80 ms and 1,000 Mbit/s, twice each, on a machine with a load average of 50 to 70.

| Shaper | Median round trip, ms | CPU for a message of 3.3 KB, µs | 280 MB: Mbit/s | and CPU, ms |
|---|---|---|---|---|
| One selector thread | 81.5, 81.2 | 65, 44 | 939, 975 | 970, 700 |
| Blocking sockets on platform threads (**chosen**) | 80.5, 80.5 | 99, 84 | 989, 992 | 1,470, 1,250 |
| Blocking sockets on virtual threads | | 218, 199 | | |

It is nearer to the delay and the rate that were asked for, and takes nearly twice the CPU. That would have mattered when a burst
sent 700,000 messages, and predicted loops send far fewer. The burst itself was not timed before and after this change.

## What was kept

Lines are rounded, and include the code that calls the mechanism.

| Mechanism | Lines, about | Why it stays |
|---|---|---|
| X'X kept at the sites | 800 | it is the best plan on a slow link, and where the gate withholds cells of X'X (0118) |
| Warm-up of sites and coordinators, with the plain evaluator that it runs on | 700 | the first jobs after a start would run uncompiled code (0027, 0042, 0091) |
| The script's parser | 750 | a generated one needs a grammar, a tree builder and the same error messages |
| The ledger's own transport for Ratis | 650 | the reasons of 0040 still hold |
| The links' dictionary of repeated recipes | 250 | a stepped loop's step would grow from 3,122 to 9,966 bytes (0034), and not every loop is predicted |
| Shard bounds that follow the workers' speed | 180 | a slow worker would pace its site. The gain was never timed by itself (0167), so this is the first to try without |
| Ratis's metrics as Micrometer's | 130 | Ratis needs some implementation, and its own could not be fetched |

A search for repeated code and for unreachable methods found little more. What remains is features, each written once. To
lose thousands of lines, lose a feature: workers on Spark (`site-spark`, 2,700), masked exchange (`site-masked`, 1,500, and its parts of the gate, the
planner and the coordinator), or predicted loops (`prediction`, 3,800).

Wildcard imports, longer lines and moving text into resources would all lower the count and leave as much to read. None was done.

## Warnings

In the `checks` profile every warning of Error Prone and of the compiler fails the build. Eight checks are off, and `pom.xml` gives the
reason for each.

## Names

This continues [0185](0185-names-in-the-fields-terms.md). A test keeps the names of top-level classes unique.

| Module | Was | Is |
|---|---|---|
| `algebra` | `Spelling` | `CanonicalText` |
| `language` | `Roles`, `Space`, `Wording` | `BranchRoles`, `MemoryAccount`, `ValueText` |
| `planner` | `Bill`, `KeptValues`, `Rules` | `CostTally`, `KeptValueTracker`, `RewriteRules` |
| `accuracy` | `Verdict` | `AccuracyVerdict` |
| `prediction` | `Exchange`, `Link`, `Premises` | `AnsweredQuestion`, `LinkFunction`, `RowConditions` |
| `gate` | `Datasets` | `DatasetStatistics` |
| `site`, the scan | `Scan.ride`, `Errand`, `Placement`, `Divisible`, `SecondCache` | `Scan.submit`, `ShardPlan`, `CellLayout`, `Shardable`, `L2Cache` |
| `site`, the gateway | `Condition`, `Screening`, `Unsent` | `SiteStatus`, `ScreenedWork`, `UnsentReplies` |
| `site`, now `protocol` | `Edition` | `FileStamp` |
| `site-spark` | `Balance`, `Copies`, `Cut`, `DividedScan` | `ShardBalancer`, `BlockCache`, `ShardBounds`, `ShardedScan` |
| `coordinator` | `Succession` | `LeadershipListener` |
| `cli` | `ConsortiumExam`, `NodeExam` | `ConsortiumChecks`, `NodeChecks` |
