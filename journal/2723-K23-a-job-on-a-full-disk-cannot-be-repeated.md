# K23: a job that began on a full disk could not be repeated

Component: store. Status: current.

**Found by** the model-run test of full disks in [1860](1860-power-loss.md): 15 of 6,449 repeats got `VERSION_UNAVAILABLE`.

**Cause.** An old version serves only the jobs that the site has noted. A note that could not be written was dropped.

**Fix.** `ServedJobs` keeps up to 20,000 such notes, and tries them again at each tick. A publication needs room on the same disk, so they are written by the time that they matter. It costs nothing on a disk with room.

A site that restarted while the disk was still full forgot them. Holding each job until its note is written would turn a full mark disk into an outage of every job.
So a site now reads its jobs back from the boundary log when it starts ([3306](3306-T32-an-old-mark-disk-ended-all-repeats.md)).

**Tests.** `OldVersionsTest.aJobThatBeganOnAFullDiskIsNotedOnceThereIsRoom`, and the one after it.
