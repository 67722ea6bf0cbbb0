# The catalog shows what the ledger has

Component: jobs. Status: current.

**Problem.** A leader acted on an announcement at once, and wrote it up to 250 ms later. An analyst could see a lender's withdrawal refuse a job, and then find its range served again once the lender and the leader had died.
[6700](6700-J1-J2-a-lenders-terms-and-filled-cells.md) held that no order of writes closes the window, and made the test wait for the ledger. That mixed up two windows. A change that nobody has heard of cannot bind, but one that has been shown must.

**Change.** The catalog is built from the announcements that are durable. A job that has pinned waits until its sites' last announcements are, since its own catalog comes from their replies. The write starts when the announcement arrives, so a change shows one commit later, and not one tick.
`least_lenders` was not among the things whose change is written. It is now, or the catalog would never have shown it.

| Option | Why not |
|---|---|
| Every read of the catalog waits for the write | A ledger that cannot write would hang `GET /v1/datasets` and `explain` |
| Treat only link terms so | A second rule, for a saving of one commit after a publication |

**Tests.** The test of a withdrawal kills both nodes at once again. `DurableCatalogTest` holds the write back.
