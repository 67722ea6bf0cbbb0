# Subtotals without labels, and `==` on a whole table

Component: import. Status: superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md).

## Subtotals

A file without keys whose groups each have an unlabelled subtotal was imported whole, so every sum doubled. [1411](1411-lines-files-and-names.md) finds only a total that is half of its column.

| Option | Against |
|---|---|
| Refuse any cell that is the sum of some cells above it | Counts do that all the time |
| Look for rows with blank text | A file of numbers has none, and a subtotal often repeats its group's name |
| **Cut the column into groups from the top, and refuse if that explains most of it** | It misses subtotals in under half of a file |

`Subtotals` follows four ways of cutting at once, because two equal loans look like a group of one row. It does so for sums below their rows and for sums above them.
Groups of five rows or more must cover half the column. Shorter ones must cover all of it and have different sums, since a panel's waves 1, 2, 3 add up for ever.
The lines are refused and not dropped, as with totals. A file with keys is not examined, which is also the way out of a false alarm.
A thousand columns of small random counts on 60 rows raise none (`SubtotalsTest`).

## `X == 36`

[1476](1476-a-text-column-that-was-filled.md) left whole tables, vectors and `replace` unchecked, because `X == 0` is ordinary. It is also right: no cell of a text column is 0, unless a level is spelled so.
So these are refused only for a number that is spelled in a level and is not that level's code. A vector 1, 2, 3, ... counts the codes, and passes.
