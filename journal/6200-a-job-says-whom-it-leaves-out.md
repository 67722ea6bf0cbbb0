# A job says whom it leaves out

Component: ledger. Status: current.

**Problem.** Python's `without("a")` sent the catalog's other sites as `sites`. After a restore with old settings the catalog lacks a lender that joined later, so the job named a list without it.
The holders' check ([5340](5340-four-holes-in-the-ledgers-id-and-the-holders-lists.md)) rightly drops a holder that a job does not ask for, and the result lacked that lender's rows.

**Change.** A submission has `without` beside `sites`, and the coordinator carries both as one `SiteChoice`. "All but these" is never turned into a list, so a forgotten holder fails the job by name, as it does a job on all sites.

| Option | Why not |
|---|---|
| The client asks the sites' own lists of holders | Every client would have to, and the list can change between the two calls |
| The leader turns `without` into `sites` on acceptance | It has the same short list |
| Ignore a name in `without` that is no site's | A misspelt name would silently keep the lender in. A name is refused unless it is a member's, a removed site's, or that of a holder whom other sites remember |

**Tests.** `MembershipTest` had the failing case. `test_named_sites.py` covers the API, the command, Python and a repeat.
