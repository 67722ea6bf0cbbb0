# A table records what may answer beside it

Component: store. Status: current.

**The problem.** A view that waits was answered by the newest held version that served it. After going back, that was the withdrawn one (RO4), and what was kept for repeats ignored it (ST8).

**The options,** of which only the last was built here.

| Option | Why not |
|---|---|
| Delete the later versions on going back | Running jobs need them, and the view's earlier version may have gone already |
| A serial number for each table, and no higher one answers | The next month has a higher number than the withdrawn one, and lets it in again |
| A list of versions for each version, as a prototype had in memory | Going back in one dataset while another has moved on makes a new name, with no list. An erasure renames the versions. And the list goes with a version that is no longer kept |
| **A list of tables for each table** | Chosen. It lies with the table's other records, of which the site remembers twelve, and it survives both |

A table from an earlier format has no list. Any held version may answer beside it, and on going back to it those that came before it may.

**A mistake.** That fallback first searched a list that had the held tables and then the remembered ones, and so took the withdrawn tables for earlier ones too. Reading found it, and `CountErasuresTest` now has the case.
