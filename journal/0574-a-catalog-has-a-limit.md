# A site's catalog has a limit

Component: store. Status: current.

**Bug H4.** One site published a schema of 4 MB. Every leader's term then ended within a second, and all jobs failed.

**Cause.** A leader puts each site's announcement in one entry of the ledger. Ratis refuses an entry over 4 MiB, a failed
write ends the term, and the next leader made the same write.

**Fix.** In three places.
- A site refuses a publication that takes its catalog past 2.75 MiB, and names the largest dataset.
- A coordinator does not rely on that. Of a larger announcement it withholds the largest datasets, and keeps their names. So
  a job that reads one fails by name, and never runs on the other holders alone. If the names alone are too many, the link is closed.
- A value that cannot fit in an entry fails its writer, and leaves the term as it is.

**Test.** `CatalogLimitTest`, `AnnouncementTest`, `MembershipTest` and `LeaderTermTest`.

**Cost.** A new limit, which is a little below the 3 MiB at which the ledger failed, and a new refusal, `LARGE_CATALOG`.
