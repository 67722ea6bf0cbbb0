# E1: a moved pivot rounded a small group's sum away

Component: accuracy. Status: current.

**Found by** an independent model-run test of answers on sorted books.

**How it showed.** A book begins with open loans of about 250,000, and ends with closed ones of 0 to 2 cents. The closed loans' mean balance, and `lm` on their flag, were 6e-9 to 5e-8 off, under an estimate of 3e-10. So were a weighted table, and a table that went on after an append.

**Cause.** A site sums a table of moments about pivots from its first 15 rows, and then moves it to pivots that follow from the sums. The cell `closed * balance` was summed as about -250,000 n, and the move added 250,000 n back. The table left with a pivot of zero, so the accuracy check saw no cancellation.

**Fix.** `Pivots.moveCancels` compares each cell with what the move would add to it, and `TableBuilder` then sums the table again about the fitted pivots. That is one place for a first pass, an append, overlapping tables and workers.

- Where a cell's terms have one sign, the move must keep 2^-8 of what it adds. That cannot fail by chance.
- Any other cell must keep 2^-16, the share under which a pass tells of cancellation. It is exempt if the move adds no more than terms of random signs would have summed to, which the check knows of.

**Considered, and not built.** Telling the check what the move cancelled. That size is a guessed pivot, and so one row's value, which must not leave. One threshold for all cells: a table of 400 columns nearly always has a signed cell that is small by chance, and would be summed twice.

**The other ways in which a site does not sum its terms** are in the table "At a site" of `docs/rewrites.md`. Each of the others has a condition under which it falls back on the rows. The kept product's condition was of the whole vector only, which is [E6](2106-E6-a-kept-product-hides-its-cancellation.md).

**Cost.** One more pass for such a table, once for each version. After such an append, the whole table is read once.

**Test.** `CancelledCellsTest`.
