# Runs of the promise checks

Component: testing. Status: record.

Every run is here, failed ones too. Each had three or four cores of a machine whose load was 40 to 150. The engine was `8fce6086` for the rows marked *, and otherwise `488dee3e` or soon after.

## The independent check

It ran unchanged, with the defaults of [1670](1670-the-promises-with-a-new-ledger-and-loops-that-run-ahead.md).

| Plan | Seed | Jobs | Faults | Answers compared | Worst error | Verdict |
|---|---|---|---|---|---|---|
| `sites` * | 84001 | 246 | 11 | 179 | 2.8e-11 | no violation |
| `flap` | 84002 | 487 | 2 | 317 | 2.9e-11 | no violation |
| `quorum` | 84003 | 308 | 2 | 203 | 4.5e-11 | no violation |
| `crowd` | 84004 | 282 | 0 | 197 | 3.8e-11 | no violation |

## The project's checker

These are [the new scenarios](1910-four-faults-of-a-machine.md), at size `small`. "Cold" runs had `LARKSPUR_WARM_UP=off`, to start sooner.

| Scenario | Seed | Seconds | Answers | Worst error | Verdict |
|---|---|---|---|---|---|
| `vanished-logs` * | 1 | 482 | 220 | 3.1e-11 | **failed**: a site that no fault had touched stopped. See below |
| `stalled-coordinators` * | 1 | 242 | 189 | 1.1e-10 | passed |
| `clock-jumps` * | 1 | 325 | 361 | 1.1e-10 | **failed** by the saboteur's bug: `recovers`, and `one-attempt` since the jump was never undone and so never corrected for |
| `stalled-site`, cold | 1 | 309 | 212 | 6.5e-11 | passed; 150 jobs failed 126 to 126.5 s after the disk stopped |
| `link-down`, cold | 1 | 314 | 469 | 1.1e-10 | passed; 24 jobs failed at 125 s, and 130 others completed meanwhile |
| `clock-jumps`, saboteur mended | 1 | 456 | 357 | 1.1e-10 | passed |
| `clocks-in-an-outage`, cold | 1 | 297 | 210 | 3.1e-11 | **failed** `fails-by-130-s` for 111 jobs: a bug of the engine |
| `vanished-logs` | 1 | 346 | 244 | 3.1e-11 | passed |
| `vanished-logs-alone`, cold | 1 | 191 | 174 | 1.1e-10 | passed |
| `clocks-in-an-outage`, cold, engine mended | 1 | 331 | 220 | 6.5e-11 | passed; 137 jobs failed between 125.3 and 125.9 s |
| `vanished-logs`, cold | 2 | 561 | 434 | 4.2e-11 | passed |
| `site-rot`, an older scenario | 1 | 171 | 116 | 3.1e-11 | passed |

**The site that stopped is not explained.** Two seconds after the leader was killed, `lender-09` closed all its attempts at once and ended without an error. Its shutdown hook does that on SIGTERM. The kernel
had killed nothing for memory, and the saboteur never sends that signal. Other work shared the machine, whose process ids wrapped about once a minute, so a signal meant for an earlier owner of the id is likely, but not shown.
The 1,681 MiB that the checker charged to that site were probably a later owner's. Nothing was changed for the second run, so its pass does not settle this.

## The checker can still fail

Two of the 15 patches were tried, cold, and both were caught: `rot` by 7 wrong answers, and `durability` by 26 violations of `durable`.
