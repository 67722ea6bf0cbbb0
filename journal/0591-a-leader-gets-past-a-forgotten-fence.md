# A leader gets past a forgotten fence

Component: jobs. Status: current.

**Bug H21.** A lone coordinator once led with its clock eight hours ahead, and its machine was then replaced. The sites
ignored the new one, and every job failed as `SITE_UNREACHABLE`, until its clock had caught up.

**Cause.** With the ledger and the mark both lost, a term comes from the clock. The sites' fences were above it.

**Fix.** A leader hears each site's fence in its heartbeats. If that is above its term, and the site has not yet followed it, it
commits an offset for that site, and only then adds it to the term that it tells the site. Its successors read the offset.
A deposed leader can commit nothing, so it stays fenced. The clock still gives a first guess, and decides nothing.

Opening a new term above the fence would be simpler. But one site could then end every term, by claiming a higher fence.

**Test.** `MembershipTest`.

**Cost.** One more key in the ledger for such a site, and a heartbeat's delay when it is first met. No message changes.
