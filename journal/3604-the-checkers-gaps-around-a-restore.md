# The checker's gaps around a restore and a removal

Component: testing. Status: current.

[A second reading](2813-a-second-reading-of-the-new-scenarios.md) left three gaps. Each now has a made-up record in `test_checker.py`.

- `resumes` excuses a removal only for a job that reads that site, and was placed before the removal.
- A job that a restore gives up is checked like any other, except that it need not end or stay listed. That covers its failures, its request id and its stamps.
- An order that makes a second job after the restore counts from the restore, so it may read no version that was replaced before.

One leniency stays: an order that was never acknowledged before the restore keeps its first time, since the backup may hold its job.

| Run, at the small size with seed 1 | Checker | Result |
|---|---|---|
| The planted loss `backup` | Before these changes | Caught, as `durable` in 14 cases |
| The planted loss `membership` | Before these changes | Caught, as `pinned-version` in 50 cases |
| `restore` | After | Passed: 267 jobs in 20,967 requests |
| `site-list` | After | Passed: 245 jobs in 11,019 requests, and 22 jobs while the lender was removed |

Seeds 2 and 3 were not run, for lack of cores.
