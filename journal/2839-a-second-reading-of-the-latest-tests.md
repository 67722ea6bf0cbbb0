# A second reading of the latest tests

Component: testing. Status: record.

An independent model-run reading compared each changed test with its earlier form, and looked for races.

| Test | Finding | Done |
|---|---|---|
| Two marked tests of S12 | Deleted with their file, and not replaced on a cluster | Back in `test_two_answers.py`. Both routes are now refused: the fit in the cohort, and a version that only drops rows |
| `NewLedgerTest`, `OldLedgerTest` | "The consent is gone once it serves" had become "eventually" | Both are asserted |
| `LibraryDifferencesTest` | Any call might be refused for lost edges | Only `means` may |
| `OldLedgerTest` | It stopped and copied one node at a time, so the others could begin a term. It could also give consent to a deposed leader | The leader stops last, and is looked up anew |
| `NewLedgerTest` | With consent on one node and no site, one lost election left it waiting | Two tests give consent on all three, as the manual says. Three others still give it on one |
| The dump of a hung JVM | `jcmd` gives up after 10 s | It waits 60 s |

Another independent model-run reading judged these changes. It found the two tests that now give consent everywhere slightly weaker, and the rest as strict or stricter.

None of these races had been seen. `BehindLimitsTest`, `CoincidingGroupsTest`, `ApiTest`, `OldVersionsTest`, `Syncs` and `LoneCoordinatorTest` were found as strict as before.
