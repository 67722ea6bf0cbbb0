# A job that was accepted as its leader died failed late

Component: jobs. Status: current.

**Found by** the scenario `waits`, once, on a machine at a load of 160.

**Showed.** A lender had been dead for 138 s. A job that needed it was accepted, and the scenario killed the leader within 0.4 s. The job failed 10.1 s after its acceptance, and the check allows 10 s.

**Cause.** The election took 4.9 s. A new leader then gave every site 5 s to dial before it judged any, since it may itself have been cut off. Both were so in `54989138`.

**A wrong turn.** We first gave such jobs 15 s in the check. A second, model-run reader saw that this lay beyond the outage's end, so that nothing was checked, and we lengthened the outage. Both changes fitted the test to the product, and both are undone.

**Fix.** An election takes at least 2 s, in which the sites can already dial a coordinator that listens. Up to 2 s of listening now count towards the 5 s. One that has heard no site waits as before.

**What is left.** An election of over 7 s still makes such a job late. After a handover, which needs no 2 s, a site that returns at that moment has only 3 s.
The manual's figure of 132 s, for a leader that is lost at the deadline, was not measured again and is gone.

**Test.** `OutageTest`: `aJobThatMeetsAnElectionAfterTheDeadlineFailsWithinTenSeconds`.
