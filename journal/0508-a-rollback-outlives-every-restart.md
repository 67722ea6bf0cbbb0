# A rollback outlives every restart

Component: operations. Status: current.

Bug L8.

**How it showed.** A site came back on a backup of its boundary log, and rightly refused to serve. Then every node was restarted. The site
served again, its new lines replaced the anchor, and the audit passed without the releases of ten jobs.

**Cause.** The anchor was sent only in a link's greeting, and from memory. A coordinator that has just started has none, since it reads the
stored one only when it comes to lead. Meanwhile it took the site's heartbeats for anchors, and the higher number won.

**Fix.**
- Only a leader takes anchors. It starts from the stored one, and sends that ahead of any work on the same link.
- It takes no anchor until the site has echoed that very beat. A site that lacks the line hangs up instead.
- The site notes the missing line in `mark_dir`, and says `boundary log rolled back` in `/health`, `ready` and `doctor`.
- A site that cannot read its log no longer takes that to mean that the line is archived.
- `larkspur record-loss` is the way back when lines are gone for good. It writes a line that fails every later audit. That line's number is
  one more than the next multiple of 10^12. So anchors still only rise, and the site can tell an anchor from before the loss by its number
  alone, even one that a coordinator brings much later. The command refuses a log that is not known to lack anything.

**Tests.** `RollbackTest`, and the recorded losses in `BoundaryLogTest`.

**Cost.** One more heartbeat from each site at each election. A new leader's anchor may be 4 s older than it would have been as a follower's.
A new file in `mark_dir` and a new kind of control line, both only after a loss. No message has changed.
