# HA20: with 200 MiB free, a restarted coordinator never caught up

Component: ledger. Status: current.

**Found by** an independent model-run test, on small disks. When a second coordinator was then lost, the two that ran accepted no job.

**Cause.** Under 256 MiB a leader keeps no log for its followers, so one that restarts needs a snapshot. A snapshot demanded those same 256 MiB.

**Fix.** A snapshot demands the 64 MiB that a coordinator needs to run, beside its copy of the database, as the manual says.

**Test.** `TightDiskTest` holds the three limits in order. It fills no disk.
