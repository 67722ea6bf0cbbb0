# A job that is accepted as its leader dies fails five seconds later

Component: testing. Status: current.

**Found by** the scenario `waits`, once, on a machine at a load of 160.

**Showed.** A lender had been dead for 138 s. A job that needed it was accepted, and the scenario killed the leader within 0.4 s. The job failed 10.1 s after its acceptance, and the check allows 10 s.

**Cause.** The election took 4.9 s. A new leader then gives every site 5 s to dial before it judges any, since it may itself have been cut off. Neither has changed since `54989138`.
The scenario's second kill comes after the deadline while jobs keep arriving, so some runs have a job in that gap.

**What changed: the check asks less.** A job that is accepted after the deadline, and within a second of a coordinator's fault, has 15 s. The limit of 130 s for every other job stands.

**Not done.** A leader that has heard other sites for 5 s could skip its patience. But a site that has just come back may have reached the old leader only, and its jobs would then fail though it is up.
