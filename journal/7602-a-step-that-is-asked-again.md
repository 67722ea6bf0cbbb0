# A step that is asked again

Component: jobs. Status: current.

**Problem.** One site's restart in a descent's last pass made the others repeat it, since they remembered replies only up to 8,192 cells and a path has 108,000. A new leader cancelled the pass everywhere. A reply was also tied to its step's number, so a suspension lost it too.

**Change.** An attempt's passes outlast its leader, and are named by their fragments, checks, threshold and approvals. A second asker joins the future or gets the verdicts, and the reply is screened and logged under its own stamp.

- A large reply is written to the pages of a kept value, so it is charged to the budget or spilled. Only the gate can make a cleared value, so `ClearedDigest` keeps the hashes and clears those numbers again.
- A site keeps the last pass, and one that was interrupted. A replay first asks for replies that the last leader had no time to store, and with one slot those displaced the pass that it was about to want.
- A running step that keeps or recalls vectors is still cancelled if the new leader asks for something else, since it would free values as it ended.
- The attempt's script now outlasts its reopening. Before, a guarded site forgot the recipes of the vectors that it still held.

| Option | Why not |
|---|---|
| Keep the other sites' replies at the leader across tries | Partials of two tries would be combined, and a new leader has none |
| A larger allowance on the heap | 200 paths are 350 MB, of a site's 540 |
| Store paths in the ledger at once | It does nothing for a pass that is still running |

**Wrong guess.** I first let any step be answered from the last one if its fragments had the same lineage. Three tests of the policy and of corruption failed: an ordinary step also lets go of recipes, and checks blocks. So the leader now says when a step may be a repeat.

`RepeatedStepTest` counts each site's passes. The replies are still sent again, 1.7 MB a site for a path.
