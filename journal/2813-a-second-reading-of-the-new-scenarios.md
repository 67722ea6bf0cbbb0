# A second reading of the scenarios `restore` and `site-list`

Component: testing. Status: record.

Four rules of the promise checker changed after these scenarios first failed. An independent model-run reading found each as strict as before for the older scenarios. For the new ones it left these gaps open:

- `resumes` excuses every job that ends after a removal was ordered. It should excuse only one that reads that site, and was placed before the removal.
- Between a backup's start and the restore, only answers and versions are checked. An unexplained failure or a doubled job would pass.
- A job that is submitted again keeps its first time, so `pinned-version` would accept a version that was replaced before the restore.
- The planted losses `backup` and `membership` have never been run.

The scripts that first showed G19 to G22 pass on real processes, once each.

## Leads

- The message of a refused ledger advises `accept-loss` at a running coordinator. That comes after the election, and so leads into what remains of G21.
- A new history's term comes from the clock. After a second loss, with a clock that was set back, it may not outrank the first.
- The tests of the API hung once for over seven minutes, with no dump of their threads. Nine further runs of them all, 19 of the burst alone and 33 of `SlowCallersTest` did not hang.
  One guess is that virtual threads, which wait for a class to load, had pinned all three carriers.
