# Tests that needed a quiet machine

Component: testing. Status: current.

No fault of the system was behind any of these, and nothing outside the tests has changed.

| Test | What it assumed | Now |
|---|---|---|
| `FailoverTest`, and all others on three coordinators | That the third had joined once a leader was elected. A new coordinator counts only when it has heard from both its peers, so a leader that was stopped before then had no successor. With the third one's calls held up for 15 s, four of the nine tests failed | `Coordinators` waits for all to count, as `CatchUpTest` did for itself. With the same delay all nine pass |
| The coordinators' tests that name no limit | That a condition comes true in Awaitility's 10 s | They wait a minute, as the others do |
| `ApiTest`'s burst | That all 300 jobs start and end within the first one's poll of 60 s. It once took 80 s | One poll of ten minutes each. The other analyst's job still has its minute, so polls that blocked it would still fail the test |
| `Folders` | That a running coordinator deletes no file during a listing | It lists again |

**What remains.** The tests on three coordinators take it that the leader stays. They pass when their JVM is stopped for 2.5 s every few seconds. About half
fail when it is stopped for 4.5 s, since a leader that hears nobody for 3.5 s rightly steps down.
