# A database that vanishes

Component: ledger. Status: current.

**Problem.** A test deletes a lone coordinator's database folder, runs a job, and expects the coordinator to have stopped and come back. It failed in one whole run of three.
The job had completed, and the coordinator had not yet stopped.

**Cause.** SQLite goes on writing to a deleted file. Only a flush opens the file by its name, and those come every two seconds. On a quick machine a job was accepted and completed in between.
Nothing was lost, since the log and the spare had it, but the client was told of a result that had one copy fewer than it should.

| Option | |
|---|---|
| Let the test wait for the message | hides that jobs are accepted into a file that is gone |
| Look for the file when an entry is applied | a follower's folder is renamed for a moment while a snapshot is installed |
| **Look for it before the leader writes a job's entry** | taken: one `stat` for each, and a leader receives no snapshots |

The submission then gets 503, and the client's retry meets the restarted coordinator. In seven runs of the unchanged test here the flush still noticed first, so a test in `LoneCoordinatorTest` takes the new path directly.
