# Testers, and two more checks

Component: testing. Status: current.

Eight testers who had written none of the code tried to make the real programs lose data or answer wrongly. Four began at `e97cfa5e`: on faults, on the language, on the clients and the import, and on
the operator's tools. Four more attacked the fixes. Each reported new bugs, and so did the last, so the search has not come back empty. Nearly all were found by reading the code and aiming at it, and not by random faults.
Entries 1288 to 1290, 1305 to 1307 and 1320 to 1359 have them. R11, R12, H26 and H27 are still open.

One report was no bug. A repeated `request_id` gives the first job with its own tolerance, as the API's description says.

One sighting is unexplained. A long run of the fuzzer, on the fixes to the scan's rounding, judged the script of seed 7277 wrong, and the finding was deleted unread. It was right in over 500 repeats on that code, under
several plans, and in the accuracy suite. One stray last bit in a row would move its answer by 2e-4.

## The check at `e97cfa5e`

Every node was its own process. The independent checker recorded requests, replies, faults and boundary logs, and judged that record against the promises. Plans were added for the faults behind the known bugs.
The cores were overloaded, so most runs had only 2 to 12 faults. No answer was wrong, and no job was lost.

| Seeds | Faults | Verdict |
|---|---|---|
| 9400, 9401, 9402 | mixed; a partner paused for 145 s; nine leaders killed | held |
| 9403, 9410, 9412, 9414 | writes that fail, with three coordinators and with one; reads that fail; stalled disks | held |
| 9405 | publications that change the number of rows | held, weakly: a slow restart excused 69 of 105 jobs |
| 9406, 9408, 9411, 9415 | files that vanish and a site that never connects; a link between two sites; clocks; hostile scripts | held |
| 9407, 9416 | deaths at calls to the disk | held |
| 9409, 9418, 9419 | snapshots in a deposed leader's tail | 9419 held; the others had no violation, but could not tell whether a snapshot was taken |
| 9413 | partial publications, with masked joins | **failed** B9 and D29, since three jobs still ran when the checker stopped waiting |

Other testers' own checkers ran Spark workers' faults (9603, 9613), the clients under lost leaders (9615), and an upgrade with backups and replaced machines (9710, 9711). All held.

## The check at `7a04a360`

Each run had two lenders, a partner and 5,000 rows, with at most 20 analysts. So the 17 sites with 200 analysts were last checked in [1190](1190-a-third-check.md). Of 1,668 answers the worst was off by 3.8e-14.

| Seed | Plan | Faults | Jobs | Answers | Verdict |
|---|---|---|---|---|---|
| 10000 | `chaos` | 13 | 105 | 71 | held |
| 10001 | `outage` | 2 | 236 | 121 | held, and 12 forged records were caught |
| 10002 | `leaders` | 5 | 78 | 53 | held |
| 10003 | `sites` | 9 | 65 | 45 | held |
| 10004 | `quorum` | 2 | 75 | 54 | held |
| 10005 | `flap` | 2 | 228 | 138 | held |
| 10006 | `crowd` | 0 | 77 | 53 | held |
| 10007 | deaths of a lone coordinator | 10 | 79 | 58 | held |
| 10008 | files that vanish | 13 | 155 | 114 | held |
| 10009 | a link between two sites | 3, and the link's | 371 | 251 | held |
| 10010 | writes that fail | 12 | 80 | 60 | held |
| 10011 | snapshots | 3 | 182 | 157 | held |
| 10012 | clocks | 6, and 10 jumps | 109 | 72 | held |
| 10013 | stalled disks | 5 | 254 | 173 | **failed** B5 and D9: [a late deadline](1358-heartbeats-from-a-stalled-log.md) |
| 10014 | reads that fail | 7 | 96 | 63 | held |
| 10015 | partial publications | 9 | 99 | 88 | held |
| 10016 | hostile scripts | 0 | 144 | 97 | held |

The fixes in [1356](1356-four-leads-in-the-newest-fixes.md) and [1358](1358-heartbeats-from-a-stalled-log.md), and the last ones in 1282 and 1290, came after that commit, and have had no tester.
Run 10013 was repeated at `1737cdb8`. It kept the deadline, and **failed** D14: [H27](1359-a-version-given-up-before-the-result.md).

## The suites

No one run of `.ci/run` covers the last code. `core` and `accuracy` ran at `7a04a360`. One test failed there, since a benchmark's patch no longer applied, which is mended.
`java`, `tools`, `modellers`, `privacy`, `joined`, `workers`, `known`, all 13 fault scenarios and the demo passed at `5eec3a51`, which lacks only 1358.
With 1358 the tests of `cli` passed, and so did the fuzzer on CI's 4,000 seeds: none was wrong, and 56 of 3,208 stable scripts were refused. The stages' times, on 20 to 26 busy cores, add up to over 70 minutes.
