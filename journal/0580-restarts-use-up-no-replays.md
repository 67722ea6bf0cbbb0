# Restarts use up no replays

Component: jobs. Status: current.

**Bug H10.** Restarting three sites in turn failed a very long loop that carries a vector, with `LIMIT_EXCEEDED`.

**Cause.** A round trip had three replays for all its sites, whatever had cost them their values. The last sent every site the whole recipe, which was too large.

**Fix.** Losses are counted for each site, and only if it has had one session since its rebuild began. The whole recipe goes only to a site
that has lost its values three times in that way, and only if it can be sent. After 20 such losses the job fails, naming the site.

**Test.** `RetryLimitsTest`.

**Cost.** Nothing.
