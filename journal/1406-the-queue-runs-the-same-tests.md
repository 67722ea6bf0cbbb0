# The queue runs the same tests

Component: testing. Status: current.

A comparison of [the queue](1400-one-queue-for-the-tests.md) at `5e316180` with `.ci/run` at `46d2fcaa`, by reading both and by listing their tests.

| | `46d2fcaa` | The queue | Not in the queue |
|---|---|---|---|
| Python tests, by id | 1,218 | 1,313 | 4 |
| Java classes | 210 | 219 | 2 |
| Fault scenarios, on 16 cores or more | 13 | 13 | none |

None of the six was lost by the queue. Each was deleted with a change to the product:

- Two tests of approximate standard errors went with those ([1441](1441-no-standard-error-without-a-bound.md)).
- Both cases of `test_a_fit_without_a_hessian_does_not_stop_short_along_a_dependence` went in `4ff2baea`, after [1442](1442-one-descent-and-a-second-start.md) had replaced the check that they tested.
- `ListingHistoryTest` went with its class ([1430](1430-membership-is-an-entry-in-the-ledger.md)), and `KnownRoundingMissesTest` with its bugs ([1470](1470-which-centralized-run-agrees.md)).

The sizes are the same: `--sweep 583 --scripts 2000 --differential 4000`, and `--size small --faults 12`. Every seed is still the default, and a scenario's faults do not depend on which others
run. The JVMs have the same flags, with assertions on. The queue's commits change no test's deadline or assertion, except that two `zip`s of the promise checker are now strict.

**The conditions differ.**

- Java has a JVM for each package, where it had one for each module.
- Java tests and fault scenarios once had the machine to themselves. Now those that depend on timing have cores of their own, and share the memory bus and the disk with the rest. A scenario has 4 cores, and `crowd` 6.
- Tests are grouped anew, so some meet a fresh cluster where they met a warm one. The sweep's forced plans no longer follow it on the same sites.
- Error Prone compiles a second copy of the classes. The tests run on the first.
- Since `5e316180`, Python tasks that are not pinned start their nodes without the warm-up. So they do not test it, and any wait of theirs meets colder code.
