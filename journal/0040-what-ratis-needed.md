# Ratis keeps the log and the elections, but not the wire

Component: ledger. Status: current.

**Problem.** The plan was Ratis as it comes, over its gRPC transport. Reading its source showed four things.

1. Every vote and append has to pass the rules of `0039`, in both directions. There is no hook for a node's
   own candidacy.
2. Its port also serves clients and administration. Sites hold certificates from the same authority, and
   must get nothing there.
3. Peers' addresses are written into the log. Here each coordinator may have its own route to another.
4. Its senders never go back behind what a follower once acknowledged.

**Measured.** With Ratis's default sender, a follower that came back empty or old under an idle leader had not
caught up after 60 s, in four cases of four (`LostDiskTest.aFollowerCatchesUpAndThenCountsAgain`). The gRPC
sender shares that code. It was read, not run.

**Decision.** Use Ratis's own extension point for transports. `PeerRpc` sends its messages over mutual TLS
between named coordinators, and `Replicator` takes a follower's word for where its log ends. Wrapping the gRPC
transport would have needed a hook for each of the four points. The price is one batch in flight for each
follower, of up to 4 MB, and some 650 lines that are ours to keep right.

**Elections.** A needless one restarts every running job, so the timeout is 2 to 3.5 s, with pre-votes. A new
leader was serving 3.2 to 6.0 s after the old one was killed, paused or cut off (seven runs, load average 68
to 111 on 32 cores). In that run of 200 s, the lead changed thirteen times, for thirteen faults.

A sender that waits for a sync sends no heartbeat. So while it is stalled, a second thread sends pulses that
wait for no disk, for up to 30 s. A test stalls all three disks for 9 s: it passes with pulses and fails without.

**Defaults that had to change** (`RatisSettings`). Ratis shuts itself down after a pause of 60 s. It refuses
to open a log whose last entry is torn. It keeps the log for as long as any follower is down. With the first
changed, a lone coordinator was paused for 70 s and its job went on in the same attempt.

**Wrong guesses.**
- Pulses were first sent whenever the line was quiet. Each put off the real heartbeat, which carries the commit
  index, so an idle follower learned of a result 30 s late.
- A leader that is stepping down still names itself as the leader for a moment. It redirected clients to itself.
- Ratis's read index looked like the way to confirm leadership. By its source, it skips the round of heartbeats
  when the commit index has not moved, so a deposed and idle leader would pass. See `0041`.
