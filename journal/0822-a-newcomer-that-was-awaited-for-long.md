# A newcomer that was awaited for long

Component: jobs. Status: current.

**Left by the fix for H5.** For its first 6 s a coordinator waits for a listed site that it has never heard of. A leader inherits that site's silence,
which may count as unreachable 5 s after it takes over. Jobs that opened in between failed with `SITE_UNREACHABLE`, naming a site that holds nothing.

**Fix.** Once the ledger is founded, that wait fails no job.

**Test.** `MembershipTest`.

**Cost.** Nothing.
