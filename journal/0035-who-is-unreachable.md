# When a site counts as unreachable

Component: jobs. Status: current.

**Problem.** Jobs fail after 120 s of outage, not before, and within 10 s. A cut link does not close. The coordinator
may be the one that was paused, cut off or restarted.

**The limit is 126 s of silence.** The coordinator sends a beat every 2 s and the site answers. So the last answer may
be 2 s older than the outage. A site gives up a silent link after 8 s and an unanswered call after 4 s, so it may need
4 s after the link heals. On a simulated clock, a limit of 120 s failed jobs early in all four runs of a cut of 119.75 s.
With 126 s they complete, and the jobs of a longer cut fail between 120 and 130 s.

**A node does not count its own pauses.** Silences and leases run on a clock to which a gap between its ticks adds at
most 3 s.

**A new leader** takes the shorter of two silences: its own, and the one that the last leader wrote in the ledger, every
4 s. Each simpler rule is wrong somewhere.

| Rule | Wrong when |
|---|---|
| Start again at zero | the leader changes at 60 s: jobs fail at 180 s |
| Trust the follower's own ears | the follower was the one cut off: healthy sites fail at once |
| Trust the ledger and the wall clock | no coordinator ran for three minutes: the same |

Time in which nobody listened counts only against a site that was silent before it. A new leader gives any site 5 s
to dial.

**Heartbeats go through the boundary log**, each with a line of its own. Summing them would save some of 43,000 lines a
day for each coordinator, but then not every message would have its hash in the log. It also settles a full disk. A
site that cannot log sends nothing, so it is unreachable, and its jobs fail by name.

**Seen on real processes**, 17 sites at 80 ms. One job of 200 iterations met a cut of 21 s, a pause of 12 s and a killed
lender. It completed in 203 round trips instead of 201, and differed from a clean run by 8e-17. The cut site was back
0.25 s after the command that healed it returned.

**The link's count against the log.** Two lenders sent 1.0% and 2.2% more than their logs' `bytes`. That is about 5 KB
for each dialling, and some 20 to 35 bytes a line for TLS, HTTP/2 and gRPC. The log can also say more than the link,
since a message that is logged may be lost with its connection.
