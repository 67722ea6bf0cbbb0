# Suites side by side

Component: testing. Status: current.

**Problem.** `.ci/run` had grown to about an hour. Any option made `bin/test` run its tests in turn, and so did naming a suite, so CI
used none of the parallelism of [0125](0125-lanes-for-the-tests.md). Most suites wait for one small cluster and leave the machine idle.

All times are from 32 cores that other work shared. **An idle machine was not timed.**

| Suites | In turn, s (load 20 to 170) | Side by side, s (load 90 or more) |
|---|---|---|
| `core` | 588 | 240, 387, 490 and 514 in four groups |
| `accuracy`, in full | not recorded | 164, 343, 445 and 1,036 in four groups, beside `core` |
| `tools` | 688 | 368, 549 and 590 in three groups |
| `modellers`, `privacy` | 53, 377 | 269 and 659, beside `tools` |
| `joined`, `workers` | 515, 112 | 534 and 140 |

The group of 1,036 s held all the differential tests, and has since been split in three: its tests took 402, 205, and 427 together.

## The choice

- Named suites run side by side, in the groups of `verification/tests/groups.py`. The same table names the groups and assigns the
  tests, and each suite has a group for the rest, so no test can be left out.
- `java` and `faults` still run alone. `.ci/run` also keeps `joined` and `workers`, which kill nodes, apart from the busy suites.
- No test, limit or seed changed.

## Maven

A module's tests wait for those of every module that it depends on, so the path is `language`, `coordinator`, `cli`. `site`, `coordinator`
and `cli` now get a JVM for every eight cores. Between two runs at a load of 30 to 60, `site` fell from 145 to 79 s and `coordinator`
from 194 to 124 s, but the whole only from 478 to 463 s: the modules that had not changed took up to twice as long in the second.

`cli` waits for one test, `LongChainTest` (80 to 119 s). About half of its profile is `RowProbe`, which holds each of a recipe's broadcast
values against every one of the perturbed run's.

Running Maven beside the clusters was not tried again: in 0125 the ledger's tests lost elections.

## What a fresh machine would have met

- `tools` needs the system's Python, and that choice leaked into every suite that followed it in the same command. Each suite now finds its own.
- The upgrade test used a filter of `tarfile` that Debian 12's Python lacks.
- Two groups could fetch SystemDS at once. They now take a lock.
