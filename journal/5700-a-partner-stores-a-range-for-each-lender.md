# A partner stores a range for each lender

Component: joins. Status: current.

**Problem.** A partner could be joined only if it had exactly the lenders' keys, with each lender's in one unbroken range, and no join could leave a lender out. Real identifiers
interleave and repeat, and a bureau knows about 85% of the borrowers and many other people.

## The alignment

`algebra.catalog.RowAlignment` says where one caller's rows lie among a host's. **It is always one range of the host's rows, in the caller's order**, so a masked protocol still reads
`first_row` and `rows` and nothing else.

| | `ByKeys` | `Linked` |
|---|---|---|
| Comes from | the lenders' row counts | the partner's announcement, `Holding.links` |
| Named by | the two versions | the lender's version, and a hash of the range's cells |
| The host checks | the digest of the range's keys, and `ServedRanges` | that it is that lender's whole range, with those keys |

- `FederationMap.alignmentsOf(callers)` gives them, and `Pairing` holds one. A kept product is named by `contentAt(hostVersion)`, so one lender's append leaves the other ranges' products.
- At the host, every protocol passes through `RangeAdmission.admit`, which returns the rules to certify under. A caller gets its own from `RangeAdmission.forPeopleOf`.
- `LinkState` is worked out from two announcements. Unless it is `LINKED`, the catalog withholds the dataset, in the name of that lender.

## Where the rows are kept

| Option | Why not, or what it gains |
|---|---|
| One table for all lenders | Each link rewrites everything, and rule 7 cannot see a range |
| A selection of the partner's own rows, applied as they are read | Random reads, and every consumer of the scan must learn of it |
| **Two hidden tables for each lender, in the ordinary publication** | Copies, scrubbing, recovery and histories come for nothing |

The first is the range. The second lists its people, with a hash for a key, and has a count of rows and a hash of cells for each. `VersionRule` counts differing rows, so on that table it
counts people over twelve versions, with no new code. `LinkRule` merges the lists once, for the differences between lenders and for the most rows of one person.

A lender's borrowers are four last columns of its own table, which `NarrowedTable` hides. A table beside it would have left the scan untouched, but would have needed its own handling in
the import, the append, the merge and the salvage. The columns cost one more copy of each tile, and only for datasets that have them. Not measured on the burst.

## Leaving lenders out

| Option | |
|---|---|
| The coordinator adds a filter on a hidden column | Approvals, parts and the language's row sets would each have to know it, and `nrow` would cost a pass |
| **The partner opens a snapshot of just those ranges** | Nothing above the store changes |

That snapshot has a version's name of its own, such as `5875c33d@1ffe`, with a bit for each lender. All that a site keeps by version is then right by construction, and a restarted
site can serve a step with no earlier message. A job shows the name without the suffix, since the client compares it with the catalog's. A repeat keeps the suffix.

A dataset that is not linked still cannot leave a lender out. Its partner does not know the lenders' ranges, and could only take them from the coordinator.

## When the partner publishes

The design lets a range "stay as it was" if few of its people would change. A job would then join old rows under a new version, which is a wrong answer. So the partner makes all its
ranges again within that publication, from the borrowers that they hold, and refuses the publication if one breaks a rule.

**Wrong guess.** I made a privately matched range again in the same way, from its old hits, to be replaced once the lender had matched anew. No job could use that table, but rule 7
remembered it, and refused the real one: "differs from an earlier version in 49 rows". Now such a range stays as it is, marked stale, and is in no snapshot.

That moved a refusal from the publication to the next match: a file with new scores and some new people was accepted, and then no lender could be linked. So if the cells of people who
were found change, the range of those people alone is judged first, and thrown away.

A range's keys are positions. After an append among a lender's old keys, `RowChanges` compared each row with a stranger's, and took it for new only if no column agreed. Too few gaps were left
among the new rows to be counted. It now looks at the borrowers.

## What is left

- `generate` and the demo still make keys in ranges.
- A lender sends all its borrowers at each publication, and sorts them to count its people. Only the curve arithmetic is incremental.
- Each link is a publication of the partner's, so fourteen of them use up its two kept versions, and older jobs can no longer be repeated.
- Under approvals a range is a table like any other: a change needs new rows. A bureau that refreshes its values every month and gains few hits in some range is refused. That belongs with rolling books.
- A lender's withdrawal does not make the partner delete the range, and a stale range stays on disk until the next match.
- `run --pooled` hides the borrowers, but does not link.
- If a dataset was served before it was linked, nothing compares its own rows with the ranges.
- If both copies of a range are lost, the partner does not start. It could drop the range and link again.
