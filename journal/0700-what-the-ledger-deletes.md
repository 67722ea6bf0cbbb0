# Where the ledger deletes, truncates or replaces a file

Component: ledger. Status: current.

L1, L4, L5 and L6 each removed something on too little evidence. These are all the places that are left, Ratis's included.

| Where | What | Why it is safe |
|---|---|---|
| `Snapshots.save` | the draft, the older image, and packs that the new one does not name | The packs, the image and the folder are synced first, and what is new in them is read back (`0920`). If that fails for a pack, no snapshot follows, and a restart replays the log |
| `Snapshots.load` | files that the image does not name | The image has passed its checksum, and the log that carries on from it writes them again. If that log is behind the mark, a lone coordinator stops before this; one of three does not vote until it has the entries again |
| `Snapshots.mendImage` | a lone coordinator's image, or its spare | It cannot be read or fails its checksum, and the other passes |
| `Snapshots.pad` | lengthens a short pack | No byte is overwritten, and the zeros fail their checksums |
| `PackFiles.dropRecovery` | an attempt's stored replies | A committed entry has ended the attempt, and no snapshot names the file |
| `PackFiles.overwrite` | one piece that could not be read | The new bytes match that piece's own checksum |
| Ratis, after a snapshot | segments that end by its index | The snapshot is durable by then |
| Ratis, on an append | entries from the first that conflicts with the leader's | Raft's own rule. Appends now run one at a time |
| `SnapshotReceiver` | entries from the snapshot's index on | The entry there contradicts a committed one, so none of them can commit |
| Ratis, on an installation | the old snapshot and the rest of the log | The new one is synced and its image read. A piece that came damaged has been replaced by this disk's, if it has been applied here, or by a peer's |
| `SnapshotReceiver`, `StartupCheck` | unfinished transfers | Nothing was acknowledged on their strength |
| `StartupCheck` | segments that the snapshot covers or contradicts; a replaced snapshot | The snapshot has been checked and synced. If it is missing, the replaced one is put back instead |
| Ratis, at the start | what follows the last sound entry | Beyond the mark it was never acknowledged. Otherwise the file has been copied to `damaged-N`, or a lone coordinator has stopped |
| Ratis, at the start | the snapshot, if there is no `raft-meta` | Never reached: `StartupCheck` writes that file first |
| `StartupCheck` | a `raft-meta` that is unreadable or behind the log; a `raft-meta.conf` that is unreadable or differs from the log | The mark forbids a second vote in a term. The members have been compared with the settings |
| `StartupCheck` | moves a damaged ledger | A rename. Nothing deletes those folders |
| `StartupCheck` | its probe, `accept-loss`, and a half-written salvage | They hold nothing, or only copies. Consent is for one start |
| `HighWaterMark` | overwritten in place; emptied if a peer has seen a later one | Either way a bad mark counts as missing, and the floor then comes from all the peers |
| `PeerHighWaterMark` | replaced by a rename | An older revision only notices fewer restored backups |
