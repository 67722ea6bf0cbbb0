# M24: `doctor` passed at the followers of a leader that served nothing

Component: operations. Status: current.

**Found by** an independent model-run test of an operator's work. Three coordinators on old disks answered 503 to everything. Only the elected one said `catching_up`, and `doctor` exited 0 at the other two.

**Cause.** Only the leader compares its ledger with the sites. `doctor` passed any follower.

**Fix.** At a follower it also asks for the `/health` of the leader that the follower names, and fails if that says `catching_up`.

**Not covered.** A follower that names no leader, or whose leader's `api` address cannot be reached from there, still passes. Failing then would fail during every election. `doctor --api` sees both.

**Test.** `NodeChecksTest.aFollowerFailsIfItsLeaderServesNoJob`. It tests a method that the fix added, so the failure was seen only with the finder's script.
