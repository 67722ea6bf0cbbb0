# A forgotten holder outlasts the one site that remembers it

Component: ledger. Status: current.

**Problem.** After a restore with old settings, lender B is known only from lender A's list ([5300](5300-each-site-lists-a-datasets-holders.md)). That was one file, in A's `mark_dir`.
The leader passed the name to other holders, but kept it only in memory. Four new tests showed jobs that opened without B: A's `mark_dir` is lost, or is old; A is heard and then loses both disks; A is heard and removed, and C begins the dataset anew.

**Change.** The rule is that no record is given up before it has been copied.

- A site keeps its lists on both disks, and takes their union at a start.
- The heartbeat that answers a coordinator's greeting has all the lists. This replaces `further_holders`, which came only after the leader's own lists, up to 2 s later, and only for datasets that the site still held.
- Names that the ledger lacks are written to it (`RememberedHolders`). A site's announcement is recorded only after that, so the existing mark "announced since the last loss" now also means "its lists are in the ledger".
- `remove-site` refuses a site without that mark, unless the operator adds `--unheard`.

| Option | Why not |
|---|---|
| Take the newer of the two copies | Nothing orders them across a restore. A stale name costs a wait or a named failure, and a missing one a wrong answer |
| Open no job unless both copies are written | A full `state_dir` would stop a site that can serve. The second copy is tried again with each list |
| A mark of its own for "lists heard" | A second key for each site, and a window in which a site is ready and yet cannot be removed |
| Hear an unlisted site before it is removed | Its certificate must be turned away |
| Never remove an unheard site | A site that burned down would fail its datasets' jobs for ever |
| Refuse only if no other holder has been heard | A new site's first export waits for no holder, so one that was down then does not know of it |

**What stays.** With no record among the ledger and the job's sites, no design can know of B. The manual says so once.
