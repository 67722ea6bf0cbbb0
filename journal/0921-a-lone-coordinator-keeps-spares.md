# L6: a lone coordinator keeps a spare of its log and its image

Component: ledger. Status: superseded by [1700](1700-a-lone-coordinators-second-copy.md).

**How it showed.** One damaged byte in a job's acceptance lost that job, though its result was whole. One in the snapshot's image lost every job under it.

**Cause.** What says whose the results are, and where they lie, was on the disk once.

**Fix.** A coordinator without peers writes each image twice, and a start replaces an unsound one with the other. It also appends each entry that it applies to
`SpareEntries`, without its recovery log. `Salvage` takes from there what the log lacks. If it then has every entry up to the mark, nothing is lost, and the
coordinator starts without its operator. Otherwise it waits for `accept-loss`, as before. A salvage now links the packs instead of copying them, and drops all recovery logs,
since any may lack a piece.

The spare entries are not synced, so damage to the log within seconds of a power cut can still need the operator. So can the loss of an entry that a killed coordinator
had stored and not yet applied, though nobody had been told of it. A result whose own bytes are damaged after its snapshot
has no other copy, and answers 503. That is what three coordinators are for.

**Tests.** In `LoneCoordinatorTest`: `noResultIsLostWithAnyOneEntryOrWithTheWholeLog` and the two after it. The test of a damaged entry that stops the start now damages both copies.

**Cost.** A lone coordinator writes each result a third time, and keeps that copy until the next snapshot. Two new kinds of file in the snapshot's folder. An older ledger gets both at its first start.
