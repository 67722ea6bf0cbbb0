# One line for fifteen heartbeats

Component: operations. Status: current.

**Problem.** Each of three coordinators asks for a heartbeat every 2 s, and each answer had a line. An idle site wrote 20 GB a year to each
copy of its log. The aim was a tenth of that.

| Option | Verdict |
|---|---|
| Beat every 20 s | A job must fail between 120 and 130 s into an outage, which needs the silence timed to a few seconds |
| Sum heartbeats after they are sent | Bytes would leave before their line is on disk |
| Answer with an empty message, and log nothing | Traffic that no line accounts for |
| Only compress | A quarter, and only in the archive |
| Log a series of identical heartbeats before sending the first | **chosen**; the only one that was built |

If a site has sent a coordinator nothing else since the last beat, and its fence and gauges are as they were, it logs one payload that is
15 copies of its heartbeat. It then sends one for each beat. Any news, or a beat that waits for its own echo, drops the rest and is answered
afresh. So the anchor still follows real releases within a beat. The coordinator needed one change: a repeated echo is no round-trip time.

**Measured.** One site and three coordinators, idle for 300 s, both versions side by side. One copy of the log grew by 188,087 bytes at `da25af2`, and by
12,660 now: 14.9 times less.

**The cost.** A series spans 30 s, where the log's specification allows "a few seconds": no span under 20 s can give a tenth. A series that is cut short leaves
a line that overstates by up to 14 heartbeats. A busy site logs every heartbeat, as before.
