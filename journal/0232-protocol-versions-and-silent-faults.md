# Three faults that passed in silence

Component: ledger. Status: current.

All three were mended in `d30c0a5`. Only the chosen options were built, so the reasons against the others are arguments and not measurements.

## Nodes of two releases

Resumed attempts (`0230`) added fields to the wire and entries to the ledger. Protocol Buffers skips a field that it does not know. So an old site would have
ignored the version that a resumed attempt asks for, and an old coordinator could not have applied the new entries.

| Option | |
|---|---|
| Keep every message compatible, and negotiate features | each pair of releases becomes a protocol that must be tested |
| Require the same build everywhere | no rolling restart, even for a release that changes no message |
| One number, stated by both ends before anything else | **chosen** (`ProtocolVersion`) |

The first release states none, and counts as 1. A mismatch is logged once, and shown by `/health`, `/v1/sites` and `doctor`, since a node that is turned away
otherwise looks like a network fault. The price is a pause while the coordinators are upgraded. State on disk is another matter, and stays readable:
`test_upgrade.py` starts a cluster on the disks that `da25af2` left when it was killed in the middle of a job.

## A request id that is used again

The same `request_id` gave the same job, whatever script came with it. A client that reused an id by mistake got another script's result as its own. It now
gets 409 if the script or the arguments differ.

## A thread that dies

A node whose scan or log thread had died still answered its health check, so nothing restarted it. Restarting the thread in place would need each one's half-done
state to be repaired. A crash is a fault that the other nodes handle already, and that the fault scenarios test. So the process ends, with status 70 (`FatalErrors`).
A virtual thread serves one request, and is exempt.
