# I5: a line `Average` among names became a loan

Component: import. Status: current.

**Found by** an independent model-run test of the import's fixes. The second fix of [2305](2305-I5-summary-lines-become-loans.md) brought it in.

**How it showed.** Among borrowers' names and terms in months, `Average,32` was a loan unless it was the last line.

**Cause.** Above the last line only numbers and layout counted. A rounded mean of a few terms proves nothing, and among names every text is new.

**Fix.** The words that refuse a last line now refuse any keyless line, if they lead it and their column is free text. Among levels they may be a grade, and still pass. So do `Max` and `Min`, which are names.

**Test.** `SummaryLinesTest.soIsOneAboveTheLastLineUntilTheRowsAreStated`.

**Cost.** A keyless file in which a borrower's whole name is `Total` or `Count` needs `rows`. A word in another language is not known, which leaves [L16](2351-L16-a-subtotal-that-chance-explains.md).

**Not removed.** Of the 145 honest files in 10,000 that [2350](2350-round-trips-of-drawn-tables.md) counts as refused, 105 have their first gaps at the end.
A closing summary in an unknown language looks just so. Dropping that rule would trade those refusals for silent extra loans.
