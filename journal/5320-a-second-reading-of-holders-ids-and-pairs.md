# A second reading of the holders' lists, the ledger's id, and the part rule's shortcuts

Component: ledger. Status: record.

The reader wrote none of this code, and read it at `e608aa11`. **G4 and G21 are narrower, and not closed.** Nothing was mended here.

## The ledger's id ([5301](5301-a-ledger-has-an-id.md))

**A mark under another id is thrown away, and with it the proof that the ledger is old.** Reproduced with `NewLedgerTest`'s three coordinators:

1. Copy each `state_dir`. Restore all three from a backup, which draws a new id, and complete a job.
2. Put the copies back. Leave each `mark_dir` as it is, and let no site answer.

`OwnId.load` discards all three marks. The ledger that was given up then leads, `/health` says 200, and it completes a new job. The earlier job gets 503.
Only one of the two jobs can be kept. Without the restore the marks hold, and all three answer 503. The restore changed no mark's standing in 0.3.0, so this is new; that release was read and not run.
`foundItsReceipt` is taken before the mark is discarded, so the leader waits only 6 s for the sites. A site that is up would refuse it.
The likely fix is the lone coordinator's rule: do not start on a ledger that the mark does not name, unless the ledger is empty or the mark's id is retired.

Two stops were only read. Both lose nothing, and an operator can end them.

- A power cut at all three, after one has stored a new id and before the others have applied the change, leaves each side waiting for the other.
- One coordinator that is restored from a backup older than the id no longer catches up, and must be emptied.

No sequence was found that stops a cluster for good, nor one in an upgrade from 0.3.0.

## The lists of holders ([5300](5300-each-site-lists-a-datasets-holders.md))

In each of these a job opens without lender B, and without an error. All were reproduced in `MembershipTest`'s simulation.

| Sequence | Cause |
|---|---|
| B joins after a backup. It is restored with that day's `sites`. A job names the other sites, as Python's `without` does | Only a job that names no sites is held against the lists (`Pinning`). A plain job fails, as it should |
| B is removed, a backup is taken, and B is admitted again. The backup is restored with that day's `sites` | The old removal counts as settled, and strikes B from every list. So an old ledger can strike a name |
| The ledger has forgotten that B holds a dataset, and B is down. A job names A and B | As in the first row, though the job asked for B |
| The same ledger. C first publishes the dataset, and then A is removed | The leader never learns A's list, so C's lacks B |

The first two need only a restore with old settings, whose warning has left the manual. That `without` names the sites that the coordinator lists was read, and not run.
The last two are far rarer than the simulation suggests, since it has no check of the ledger's progress. A real A refuses that ledger, unless it stopped within seconds of storing the list.

The first and third would close if sites always reported who is left out, and a job could say which sites it omits. The second needs the list to know which admission a removal ended.

## The replaced tests

| Test | Verdict |
|---|---|
| G4 | Rightly different: the old test's publication is now refused, and that is asserted. It also gains the honest run. It names no absent holder in a job, which is the gap above |
| `NewLedgerTest` | Stricter: disks with the term 2^60 do come back, where terms were compared with a clock. Three coordinators always get both folders back together, which is the other gap. A given-up disk no longer heals itself, and the changelog says so |
| T2 | Looser than the marked test, 140 s for 130 s, and rightly: the brief gives no upper limit. The test that stays has not changed |
| H1 | Rightly different: it holds the documented limit from both sides. Like the old one it asserts the count, and not the job's failure |
| G24 | The stop, the advice and the consent are asserted. But a test that passed went too: a replaced version whose tables were known needed no consent, and now does. The changelog has the step |
| `psi`: hidden rows, guards | Stricter. The marked test allowed an index or a refusal, and `fee` must now be refused. The other changes follow the new message |
| `psi`: rough data, summaries, models | The bounds are the same, but four honest calls now pass fewer bins or edges. Two are in [5401](5401-psi-has-the-bins-asked-for.md), and a third asserts its refusal. That is a cost of the rule. With the edges `[-5, -4]`, the fourth shows little |
| `means` | As strict: each column's own bins must cover all the rows, at the same tolerance |
| `verification/faults` | One line, `dealers: 0`, keeps the scenarios' clusters as they were. No limit, timing, workload or seed has changed. So no fault scenario has a dealer |

## The part rule ([5601](5601-pairs-are-counted-from-bitmaps.md))

No sum was found that passes now and was refused before. This rests on reading alone.

- **`ScoreShape`.** The rule sees weights only through `RecipeColumn.inputs`, which asks whether they are zero. A test of a score gives no shape, and the check of scales comes before the lookup.
  A pass is kept by table, threshold and segments, and each version has new tables. Sharing a table between versions would make that key too weak.
- **`addProductsWithTests`.** It is used only in an undivided table, where only a column summed by one test is counted. Each such cell has the test alone on one side, or both on the same side. Both cases are visited.
- **`narrow`.** A part that it skips has no rows to count, or only zeros and gaps in enough rows. Neither can be thin or a near copy. Counts of all rows together err towards reading.

The last two are fairly sure. The first is less so, since it holds only while no other check looks at a weight's size.

## Not read

The masked and joined classes of `federation` and `gateway`, the site's side of a proposal, `remove-site`'s handler, and most of `OldLedgerTest`.
In `site.policy`: `Coincidences`, `ColumnOrder`, `ColumnReader`, `Divisions` and the workspaces' accounting. No real cluster and no Python test was run.
