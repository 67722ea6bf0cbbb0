# Only silence that somebody listened to counts

Component: jobs. Status: current.

**Bug H9.** After two minutes without a leader, a site that was away for 20 s failed its jobs with `SITE_UNREACHABLE`.

**Cause.** A new leader added all the time since its predecessor's last record to a site's silence, even if it had itself been down or cut off.

**Fix.** That time counts as far as the new leader was hearing some site. Of the rest, up to 30 s count, and only against a site that was
silent before: an election or a restart then leaves the deadline where it was.

**Test.** `PassingFaultsTest`. `OutageTest` holds the deadline across a change of leader.

**Cost.** If no coordinator listens for more than 30 s during a site's outage, its jobs fail later than 130 s, by the excess.
