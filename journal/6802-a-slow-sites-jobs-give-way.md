# A slow site's jobs give way

Component: jobs. Status: current.

**Problem (U6).** 1,020 stepped jobs waited for one site at a tenth of its speed. A mean on two idle sites was still queued after 45 s, at priority 9. Jobs gave way only for a site that was silent.
Memory had the same fault: a job that was asked for it noticed only at its next round trip.

| Option | Why not |
|---|---|
| A site is slow if a round trip takes over some seconds | An honest pass takes minutes, and 1,000 quick round trips fill the places just as well |
| Any job displaces one that waits for a site which it does not need | The displaced job then does the same, for ever |
| Spare places for such jobs | It does nothing for memory, and a second slow site takes them |
| Count the jobs that need a site, and not those that wait for it | Jobs on all sites need the idle ones too, so `without` the slow one would never get in |
| Treat the site as silent | Its jobs would not start, and all would lose their memory at once |

**Change.** While any job waits, the dispatcher looks each second at which sites owe each running job a reply. In each full pool (all places, one analyst's, the memory) a site is slow for a waiting job
if its jobs hold over twice as much as those that compute or wait for that job's sites. The newest third may then be suspended, as far as others need their room. A third keeps the rule from turning round.
Jobs on all sites displace nobody, so the usual burst is as before.

It uses the suspension that a silent site's jobs already had: no thread, no memory, pins and replies kept. A job that waits out an outage needs only a longer deadline in that state.

**Result.** In the same experiment the mean ended about a second after it was submitted, once, on three cores. The 1,020 others went on.

**Cost.** A suspended job loses the round trip that it was in. The scripts of queued jobs are now compiled once during any backlog, and not only during an outage.
