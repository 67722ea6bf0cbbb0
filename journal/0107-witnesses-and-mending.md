# A machine that is restored whole, and a result that rots

Component: ledger. Status: current.

**Problem.** `0039` keeps a mark off the disk. A virtual machine that is restored brings back both, they agree, and the
node can help to elect a leader that lacks a result. And `0041` never mended a damaged result.

**Options** for the first, reasoned and not raced:

| | Why not |
|---|---|
| Wait for all the peers at every start | after all three stop, two cannot come back without the third |
| Take the furthest peer that answers as the floor | a follower that merely lags cannot vote, so one more crash stops the cluster |
| The leader records what each follower acknowledged | a further sync for each commit, and the leader is the very node that is down in the bad case |
| Each coordinator witnesses the others' marks | **chosen** |

**How it works.** A mark has an edition, which grows with each write. Twice a second every coordinator asks the others for
theirs, and keeps the highest beside its own mark (`Witness`). A node that starts believes its mark only once a peer has
answered, and none that answered has seen a later edition. Otherwise it throws the mark away, and needs the word of all.

**What it costs.** A node that starts answers nothing until one peer is up. It could not have had a majority before that
anyway. If the other peer is silent rather than gone, the start waits 5 s for it.

**What is left.** The only peer that answers may have been down since before the backup was taken. That looks, to both,
exactly like a crash at the moment of the backup, so only the first option could catch it. Delete the mark after a
restore, as before, and it is caught too.

**Mending.** A piece of a document that fails its checksum is fetched from a peer, checked against this node's own
checksum, and written back (`Mender`). Every piece is also read in the background, at 16 MiB a second with ten minutes
between rounds. A lone coordinator has no copy, and answers 503.

**A port that is taken.** Twice a restarted coordinator exited because an outgoing connection held its port. A node now
tries for two minutes. A coordinator does so before it opens its ledger: one that led and then failed to listen would
spend an attempt of every job on each try.

**Shown by** `LostDiskTest`, on real Ratis servers, and by `SeededElectionsTest`. Ratis keeps its own threads and clocks,
so no seed can replay it. That test therefore puts the real `Probation` and `Mark` over a plain model of Raft.
On the way it failed twice through faults of the model: a node that is refused its own vote must learn the term, as in
Ratis, and a node that has never caught up counts as a lost disk. `docs/simulation.md` has its figures.
