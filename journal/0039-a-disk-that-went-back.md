# A coordinator whose disk went back in time

Component: ledger. Status: current.

**Problem.** Raft assumes that a node remembers what it acknowledged. Let a result be on two of three disks.
One is emptied, or restored from last night, and the other goes down. The two that are left are a majority,
elect a leader, and the result is gone. No node can tell from its own disk that the disk is old.

**Options.**

| | Catches | Costs |
|---|---|---|
| Nothing | | with the rule on voting removed, all four cases of `LostDiskTest.aMajorityThatLacksAResultElectsNobody` fail |
| Ratis's own check | a voter whose log is wholly empty | misses an old disk |
| Ask the peers at every start | everything | after all three stop, two cannot come back without the third |
| A mark off the disk | an old or empty disk | a second sync for each batch; misses a mark that is lost too |
| The mark, and the peers' word when it is missing | both | **chosen** |

**How it works** (`Probation`, `Mark`). The mark is 36 bytes: the Raft term, the last entry on disk, and the
last term in which the node led. It is synced after the log and before any vote, append or reply leaves, and
before any entry is applied. So it covers every promise, and a plain crash does not leave it ahead of the log.

At a start the mark is a floor. Without a mark, the floor is the furthest position among *all* the peers. Until
its log is back at the floor, a node neither votes, nor stands, nor answers: it redirects or says 503. It never
again votes in the floor's term, or follows a leader of an earlier one. A log that cannot be read is moved
aside, and the node starts as if empty.

**What it costs in availability.**
- While one node catches up, the other two must both be up. If one goes down, all wait for it.
- A first start, and a start without a mark, need all three.
- Two disks lost at once stop the cluster. Stop all three, copy the third node's state folder over the other
  two, and start them. The marks then check that the copy is recent enough. A test does this.
- A node that is behind could safely vote for a candidate whose log reaches its floor, which would lift the
  first and third of these. The requirement is to catch up before voting, so it is not built.

**What it does not catch.** A disk and a mark that are put back *together*, as by restoring a whole virtual
machine. Delete the mark after such a restore, and the node asks its peers. Since `0107` the peers notice, unless
they too have been down since the backup.

**One coordinator alone** has nobody to catch up from. It logs which entries are lost and carries on. The term
that sites fence by is not Raft's. A leader commits it at the start of its tenure, as the greatest of the last
term plus one, the mark's plus one, and the clock in milliseconds. So it grows even when the disk is lost, and
when the mark is lost too, unless the clock has also gone back.

**Measured**, on real processes: 17 sites, three coordinators, twelve clients, 200 s, load average 68 to 112 on
32 cores. Thirteen faults: the leader killed (3), paused (2) or cut off (2), all killed (2), one emptied and
then another killed (2), one given an old disk (2). All 1,072 accepted jobs completed. Afterwards each one's
state and output were unchanged, and its request id gave the same job. A node with an old disk was a full
member again 5.0 and 5.8 s after it was started.
