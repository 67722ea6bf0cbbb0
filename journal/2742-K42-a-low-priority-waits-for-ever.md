# K42: A job of low priority can wait for ever

Component: jobs. Status: current.

Found by a model-run comparison of the manual with the code. It repeats in both queues: a stream of urgent jobs took every free place, and one urgent job kept its memory for as long as it ran.

**Fix.** `FairQueue` gives every tenth place to a job that has waited ten minutes, if there is one. At first it ignored priority at every tenth place, which broke the promise that a higher priority takes the next, even in a short queue. `JobMemory` lets the job that has waited longest, if for ten minutes, have one turn ahead of all priorities, and then nobody for ten minutes. Turns grow fourfold, so both jobs end.

Raising a priority with the time waited was not chosen. A backlog of a thousand old jobs would then outrank the urgent one, which is the case that priorities are for.

**Tests.** `FairQueueTest.aStreamOfUrgentJobsLeavesEveryTenthPlaceToThoseThatHaveWaitedLong`, and `JobMemoryTest.aHigherPriorityTakesTheRoomAtOnceAndYieldsOnlyOneTurnInTenMinutes`. The second replaces a test that asked for an hour's starvation.

**Cost.** An urgent job may wait for one more place, and a long one may be replayed.

**What remains.** A job still gives its memory up only at the end of a round trip, since the answers that are arriving need it.
