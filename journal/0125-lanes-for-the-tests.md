# Lanes for the tests

Component: testing. Status: superseded in part by [0390](0390-suites-side-by-side.md).

*Superseded in part by [0390](0390-suites-side-by-side.md): lanes are now called groups, and CI uses them too.*

`bin/test` should take about ten minutes on a large machine. It ran Maven and then some 170 tests on whole clusters, one
after another, and most of those wait for a cluster to start or a job to end.

All times here are from 16 cores that other work kept at a load of 50 to 240. They compare the parts. They do not say what a
free machine takes, which has not been measured.

## Tried first: everything at once

Maven ran beside four lanes of pytest.

| Lane | Seconds |
|---|---|
| the 17-site consortium | 828 |
| the accuracy suites | 496 |
| the four small sites | 373 |
| the rest | 836 |

The lanes passed, in 836 s where their sum is 2,533. But five of the coordinator's tests failed, on lost elections and
timeouts. They had passed without the lanes, at a similar load. The likely cause: they run many coordinators in one JVM, each
node of a cluster has a session of its own, and the kernel shares the cores among sessions first.

## The choice

Maven runs first and alone. Then five lanes run at once: the longest was split. `verification/conftest.py` gives each test
exactly one lane, by the cluster that it uses. No test was moved out or shortened.

The five took 561, 471, 438, 421 and 311 s side by side, and the whole of `bin/test` 24.5 minutes.

With any argument, or under 16 cores or 40 GiB, the tests run in turn as before. So CI, which passes arguments, takes no new risk.

`pytest-xdist` would do the same, but one more module would change which Python `bin/python.sh` finds, and with it the
version of NumPy that gives the reference answers.

## What is still slow

Maven took 8.7 and 14.0 minutes in two runs. Its longest path is `site` and then `cli`, whose tests wait for `site`'s.
`RandomFaultsTest` (179 s) and `LostDiskTest` (168 s) were the longest classes in the second.
