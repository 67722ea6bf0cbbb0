# Retries, leases and stale announcements

Component: jobs. Status: current.

These choices were made by reasoning and are held by tests. None was timed against its alternative.

**One site's restart must not make the others replay.** The open step goes to all its sites again under a new try. But
a healthy site has finished the first try, and has freed the vector that the step recalls. It would answer "forgotten",
and all 14 lenders would replay 180 iterations. So a site remembers the verdicts of each attempt's last step, if they
are small. The same step, fragments and threshold get the same verdicts, logged again under the new try. The policy is
still checked first.

**Two leases.** Kept vectors go 30 s after the site last heard of their attempt, since they can be rebuilt and memory is
scarce. The pin on a version stays for 3 minutes. With one lease of 30 s, a site that published during a cut of 100 s
would fail its jobs with `VERSION_UNAVAILABLE`.

**A map must not miss a site.** A site may publish a dataset just before a job opens, with its announcement still on
the way.

| Option | Fault |
|---|---|
| Believe the announcements | a result that silently lacks a lender's rows |
| Open the job at every site | partners see the scripts of jobs that are none of theirs, and any outage stops all jobs |
| Ask the other sites for a heartbeat during the opening round trip. **Chosen** | see below |

News precedes the heartbeat, and a site that turns out to hold the dataset is pinned in a second round trip. A job
waits at most 2 s for that heartbeat, and not at all for a site that is already late. So a site that publishes a
dataset for the first time while it is cut off or stalled is left out until it is heard. The job's `versions` show
that.

**A log that was rolled back silences its site.** Each session starts with the coordinator's anchor. A site that lacks
that line serves nobody until it is restarted with its log restored, since writing on would bury the loss. There is no
way yet to tell the coordinators that a log is lost for good. A dishonest coordinator can silence a site with a false
anchor, or fence off its peers with a huge term. It can deny service in simpler ways too.

**The tests can fail.** Five safeguards were broken together: the stamp check, the fence, the remembered verdicts, the
wait for the other sites' heartbeats and the 6 s of margin. The tests written for each of them failed.
