# T6: an emptied follower was never refilled by a leader with a damaged database

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. The leader sent no snapshot since it was damaged, and did not give way since that takes two sound peers.

A damaged leader that a follower needs a snapshot from, and that hears a sound peer, now ends its leader term. Once its log is committed it stops calling the others, but goes on voting.
It must wait for that, or its longer log would make it refuse the sound peer its vote. The new leader fills the follower, and the damaged ledger then gives way as usual.

Cost: one election. If the damaged leader is restarted before that, two ledgers of three are lost, and the manual's row on that applies.
Test: `LostDiskTest.aLeaderThatIsTooDamagedToFillAFollowerLetsTheThirdLead`.
