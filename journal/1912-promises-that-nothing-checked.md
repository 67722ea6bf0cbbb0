# Promises that nothing checked

Component: testing. Status: current.

[`docs/promises.md`](../docs/promises.md) now lists each promise beside its check. It was made from the manual, with [1846](1846-promises-that-changed.md) and
[1670](1670-the-promises-with-a-new-ledger-and-loops-that-run-ahead.md). Most tests were matched by their names, and not read. A search of the tests for the manual's commands and options left these,
which were tried once on a cluster of one site and one coordinator.

| Promise | What happened |
|---|---|
| Erasing a borrower, after an append | The row's doubles were in the site's files before, and in none 1 s after `kept_versions` became 0. Its key stayed in two `.rows` files, as the manual says, and the manual's commands removed it. The site then served the right sums, and took another append |
| A site whose log was cut short serves nothing until `record-loss` | So it was, and the audit then reported the reason |
| A backup holds no keys or tokens | None was found in its bytes |
| A restore can be run again | Twice from one backup gave the result bit for bit |
| `backup` exits 6 if the coordinator "is stopped or behind" | **It exited 0** at a stopped lone coordinator. The ledger had every acknowledged entry, so the backup was whole. The manual was wrong, and now says "behind" |

## Are the changed checks as strict?

This reads the changes since `46d2fcaa`.

- **`faults/watch.py`: yes.** It counts rows of recovery logs in the database, where it counted files. No such piece is kept in a file (`JobRow`), and the exemption for a snapshot's files has gone.
  An unreadable database is now an error. Like the old form it counts 0 if its path matches nothing, and it does not look at a lone coordinator's spare.
- **`differential/__main__.py`: yes.** The seeds, the tally and the exit status are the same. Only the writing of findings has moved, and they can no longer overwrite each other.
  Beside it, `judge_proven` adds a bound to the usual comparison. It also counts a right answer as stable without reordering the rows, which can only lower the reported share of needless refusals.
