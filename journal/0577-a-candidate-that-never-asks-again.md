# H7: a coordinator that failed to store its vote never stood again

Component: ledger. Status: current.

**How it showed.** The leader was lost while the others could make no file. They had room again after 15 s, and never elected anyone.

**Cause.** Ratis's election thread ends when storing the vote throws, and leaves a live candidate.

**Fix.** `ProgressWatch` counts a candidate that has asked for no vote in 10 s as stopped, so the coordinator is put together anew, as after any failed write.

**Test.** `CatchUpTest.aCandidateThatCouldNotStoreItsVoteCountsAsStopped`.

**Cost.** Nothing.
