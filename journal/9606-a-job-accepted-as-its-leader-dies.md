# A job that is accepted as its leader dies fails five seconds later

Component: testing. Status: current.

**Found by** the scenario `waits`, once, on a machine at a load of 160.

**Showed.** A lender had been dead for 138 s. A job that needed it was accepted, and the scenario killed the leader within 0.4 s. The job failed 10.1 s after its acceptance, and the check allows 10 s.

**Cause.** The election took 4.9 s. A new leader then gives every site 5 s to dial before it judges any, since it may itself have been cut off. Neither has changed since `54989138`.
The scenario's second kill comes after the deadline while jobs keep arriving, so some runs have a job in that gap.

**What changed: the check asks less.** A job that is accepted after the deadline, and within a second of a coordinator's fault, has 15 s. The limit of 130 s for every other job stands.
A second, model-run reader objected that 138 + 15 s lies beyond the outage's end, so that nothing would be checked. The outage now lasts 160 s, not 150.
The manual said that jobs fail as soon as the next leader leads, and that this had taken until 132 s. It now states the 5 s. With an election of 5 s, a leader lost at 126 s would make it about 136 s.

**Not done.** A leader that has heard other sites for 5 s could skip its patience. But a site that has just come back may have reached the old leader only, and its jobs would then fail though it is up.
