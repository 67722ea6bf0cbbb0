# A restart within the process could wait for ever

Component: ledger. Status: current.

Found by an independent model-run reading of Ratis's issues. Version 3.2.1 has two ways to hang in `close()`, RATIS-2719 and RATIS-2731, and no release has the fixes.
A coordinator closes Ratis after a revocation, a new list of sites, a full disk or a stall. Neither hang has been seen in a run.

**Fix.** `StopDeadline` ends the process with status 70 if the coordinator's parts, or a ledger whose start has failed, take over a minute to close. Its supervisor starts another.

A plain minute was the first version. It would also have ended a coordinator whose disk stalls for some minutes, which comes back by itself today. So the count stands still while a sync of `state_dir` or `mark_dir` does not return.

**Test.** `EndlessStopTest` gives a ledger a part that never closes. It does not provoke Ratis's own races.

**Cost.** Without a supervisor such a coordinator stays down, as it did before, but now visibly.
