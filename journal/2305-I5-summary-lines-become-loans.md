# I5: summary lines became loans, and a loan was dropped as a total

Component: import. Status: superseded in part by [5100](5100-L16-I4-the-owner-states-the-rows.md).

**Found by.** An independent model-run test of the import, and a second one of the first fix ([2801](2801-seven-finds-against-the-import-and-the-library.md)).

**How it showed.** `Average` above `Total` gave 2,001 rows for 2,000. A last loan that began with the level `Lump sum` was dropped.
After the first fix, keyed lines like `North Total,150,<sum>,<mean>` tripled a sum, `North Average` was a loan, and an honest rare level `Average` was refused.

**Cause.** At first, one column within 0.1% proved a total. The first fix judged lines by a list of over forty words, with exceptions for keys, levels and firms' names. Each exception let some summary through, and each word refused some borrower.

**Fix.** The owner can state `rows`, which settles every doubt, so a doubt can be a refusal. Above the last line no word counts any more. A label is text that is new to its column.

- `SummaryRows` refuses a row whose numbers are statistics of the rows beside it. Each match has a chance, which is multiplied by the tries of its kind. Few rows have labels, so theirs need less evidence. A row with a key is doubted only if it has a label.
- `LabelledLines` refuses keyless lines by their layout: a lone cell, words in place of an identifier, or a closing label that is its column's only unique text, or stands beside a gap that no row has.
- `LargestCells` refuses a keyless column whose largest cells are exact sums of ten or more neighbours, if they are three times all the rest or unlikely at 0.3% a file.

A few words for "total" remain, for the last line alone. The manual promises that such a line is left out if its sums are right, and numbers alone should not drop a row.
A keyless last line whose whole label is `Median`, `Average` or the like is refused too. We first removed that, and `Median,8500` below names and round amounts became a loan: only the word shows it.

**Test.** `SummaryLinesTest`, `EachRowOnceTest`.

**Cost.** The import's code grew: weighing numbers and layout takes five new classes, where the list of words took one. [2350](2350-round-trips-of-drawn-tables.md) has the share of honest files that need `rows`. A `Total` line with an average among its sums is refused. A summary whose numbers prove nothing, in a line that is laid out like a row, is imported if it stands above the last line:
`Average,32` amid names and terms, say ([2351](2351-L16-a-subtotal-that-chance-explains.md)). Only a file's first million cells and its last ten rows are compared with their neighbours' statistics, and a longer run has no median.

**Tried, or turned down.** Taking every line of one cell for a heading refused 156 of 4,000 honest books, nearly all with names and a fifth of their cells missing. Now the other rows' gaps must fail to explain it.
The first `SummaryRows` judged keyed files of plain numbers too, and the accuracy suite's books stopped its sites. They hold each row twice, so a row equalled the median of a short run that held its twin.
Now a median needs twenty rows, and weighs how often the column's values recur (`aBorrowersSecondLoanIsNoMedian`).
Sums of three unlabelled rows refused the column 0, 1/7, 2/7, 3/7, so a sum must also be large in its column. A first `LargestCells` asked only for twice the rest, and refused 38 of 2,700 honest files in place of 7.
