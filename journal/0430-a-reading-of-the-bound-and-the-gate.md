# A reading of the bound, and of a release

Component: testing. Status: record.

**Problem.** The bound on a loop's errors was rewritten ([0350](0350-one-bound-for-a-known-recurrence.md)) after the last fresh reading ([0320](0320-a-fresh-reading.md)).
Another reader followed one predicted descent and one gradient's release through the documents and the code, and compared the two. Nothing was run to do so.

Both could be explained. The reader found no fault in the code, and no behaviour was changed.

| The documents said | The code does |
|---|---|
| Momentum may amplify errors 20,000 times | Two products have a limit each, so 200,000. That is how the test of 0350 can reach 42,000 |
| Long steps are "charged extra" | They count against the limit of 10. The page now has each step's factors, under the code's names *overshoot* and *resonance* |
| For plain descent the bound is a proof | Given L, which comes from power iteration, and for some links from six measured points |
| A check that fails is one more correction | Only if the surrogate missed. A row out of range, or a path beyond the bound, ends the try |
| A stepped descent needs no perturbed run at the sites | Only without momentum, and on a link that has a steepest slope |
| `force` takes either strategy; the log says why a loop was stepped | Not under 16 round trips; not if the loop was never recognized or surveyed |
| A site tells a sum's size where it cancelled | Also where that size overflows. The list of what a site sends also lacked confirmations and three control messages |
| The gate refuses on exact counts | It does, but it may *withhold* a table's cell on a cautious tally |

| What could not be followed | Now |
|---|---|
| In which of the six steps the bound is applied; what *features* and a link's *bend* are | `docs/prediction.md` |
| In `Linearization`, *cleared* was not the gate's and an *anchor* was not the log's. `Predicted` also held true replies | *stable replies*, *references*, `PointReply` |
| Only `ReleaseGate` was described, but three classes make a `Cleared` | a table in `docs/security.md`, and the package's comment |
| Two comments used names that had gone | mended |

**Left.** The charge for a change of schedule in `ErrorGrowth` was found by search, and has no derivation. The audit of a table's cells, and masked products, were not read closely.
