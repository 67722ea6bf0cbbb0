# How much subtraction gives

Component: disclosure. Status: record.

[1762](1762-what-exact-answers-leave-open.md) read one income, with a segment of 2.5%. This asks what an ordinary policy gives: two terms, three periods and two fold seeds, at three lenders of 3,000 made-up loans.
The analyst knows each borrower's debt, which names the row. Every value was compared with the data, and all were right.

| Route | Jobs | Result |
|---|---|---|
| `means` of income and debt by a column's 40 bins, for two lenders, less the same without one fold of eight in one segment | 9 | 47 of the segment's 1,002 incomes |
| The same by two columns and both seeds | 34 | 162 |
| The same for the default | 17 | none: a bin needs 50 events, so there are seven |
| A one-hot `ridge` that takes the default for a number, and so gets the fine bins | 12 | 16 labels |
| `means` before and after an append of 60 rows | 2 | 13 incomes |

Each column, seed and number of folds is a new draw, so a chosen borrower is likely a matter of some hundreds of jobs. Folds of different sizes are independent, so their edges part no row by themselves.

Nothing was closed. Classing a 0/1 label in a ridge fit would stop the fourth route, but not the incomes, and a bin without a default would still tell of all its rows. The manual said "some borrowers", and now gives these numbers.

**Repeats held.** After the append, a repeat gave the old version's answer, with the same blur. Another analyst got 404. Arguments, sites, a tolerance and `force` in the request were ignored, and a submission that named versions got 400.
Fewer segments, analysts, datasets or scripts, a higher threshold and `least_lenders` each denied it. A validation that was exact under `"*"` came back blurred under `"library"`. A job that was denied, or cancelled before it had pinned, cannot be repeated.
One that was cancelled later can, and then completes: an old version answers a question that was put in its time, even if nobody waited for the answer.
