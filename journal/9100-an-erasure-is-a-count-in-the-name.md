# An erasure is a count in the version's name

Component: store. Status: current.

**The problem.** Seven bugs undid a confirmed erasure or made it do too much: ER1 to ER7, and LK9. An erasure was an event. It had no record but one file on one disk, no scope, and a list of places to clean.

**The choice.**

- The name of a version ends in the site's number of erasures. That name is already on both disks, in the ledger, in each pin and in each range, and the publication's own write commits it.
- An `Erasure` names datasets, or one lender's ranges. It also reaches the datasets with the same keys, since a book shares its table of classes.
- Derived files lie in a folder for each count. A writer takes its folder from the version that it has pinned.

An earlier prototype had the count and the scope, and passed the cases. These parts differ from it. Each option that lost was reasoned about, and not built.

| Question | Chosen | What lost, and why |
|---|---|---|
| Derived files | A folder for each count | Emptying one folder. A kill before that, an old disk, or a link that writes a moment later would each leave the person there |
| Another dataset's waiting view | Its earlier version goes on under a new name, with the erased dataset's new table | Deleting all earlier versions closes views that the erasure never touched |
| Another dataset's waiting rows | They go on waiting, in the same write | Serving them with the erasure closes that book |
| The upgrade | The count begins at 0 | A count of 1 for a site that has erased renames every version. Its jobs could not be repeated, and its partner would take that for a new erasure |

Beginning at 0 loses one thing: a partner that was down for an erasure, and is upgraded before it hears of it. So the migration notes each lender as unheard, and on its first call any range that it no longer serves counts as erased.
A lender that merely published meanwhile costs the partner its earlier versions once. An unheard erasure that changed no row is missed, and must be made again.

**A wrong guess.** That a partner's tags could simply be thrown away. Every lender's erasure is one at the partner too, and would cost it 0.2 ms for each of its people. They are filtered and carried over.

**What remains.** The count is the site's, so an erasure in any dataset restarts every job at that site, and has its partner forget the history of its ranges. An erased dataset forgets its own history too (LK30). K76 is as it was.
