# Four holes in the ledger's id and the lists of holders

Component: ledger. Status: current.

**Problem.** A second reading of [5300](5300-each-site-lists-a-datasets-holders.md) and [5301](5301-a-ledger-has-an-id.md) reproduced four faults in one process.

| Fault | Cause | Change |
|---|---|---|
| Three `state_dir`s go back to before a restore, beside current marks, while no site runs. The given-up ledger serves, and its new jobs are later lost | A mark under another id was discarded, as if it were the older of the two | The lone coordinator's rule holds for all: no start without consent. A retired mark is still discarded, and so is one that the ledger's last `IdChange` names, as after a crash between the two copies |
| A job names A and B, and opens on A alone, because the ledger has forgotten that B holds the dataset | Sites checked their lists only for a job on all holders | Sites always name the holders that are left out, and the leader drops those that the job does not ask for. The flag `on_all_holders` is deleted |
| B is removed, a backup is taken, B is admitted again, and the backup is restored with its settings. Jobs run without B | The old removal struck B from the lists | A removal records the `HistoryLoss` mark under which it was made, and strikes names only under that mark. `remove-site` can be repeated |
| C first publishes under a ledger that has forgotten B. Once A is removed, jobs run on C alone | C's list came from the ledger, and not from A | A heartbeat carries the names that the site has beyond the ledger's, and the leader passes them to all holders. C's publication waits until it has stored them |

| Option | Why not |
|---|---|
| Keep the mark, and run without serving | Positions under two ids cannot be compared, so it would need a state of its own. Not starting is a rule that was there |
| Sites remember which removals they have applied | A site that was down at the removal, or joined later, would still apply the old one |
| Add a remembered name to the ledger's own list | The site would then stop reporting it, the leader would drop it, and so on for ever. It travels in a field of its own |
| Make C's publication wait for the forgotten B | A new site's first export makes no proposal, and would still get a short list |
| Fail any job whose sites know a holder that the ledger does not | It would close `without`, but also fail `only(A)`, which is the way to work meanwhile. The two look the same in a submission |

**Cost.** A holder that had not heard of a removal before a restore fails jobs by that site's name, until the operator removes it again.

**What stays (G4).** Python's `without` names the other sites of the catalog, so it drops one that old settings do not list. Closing that takes a submission that says which sites it leaves out.

**Tests.** `NewLedgerTest` and `MembershipTest`. The test of each mended fault failed before its change.
