# K16: a kind that only the owner knows

Component: import. Status: current.

**Problem.** A spreadsheet's 45322 was drafted and published as a number. Subtracted from a real date, it is 25,569 days off.

**The marked test was wrong.** It asked that 45292 to 45351 be drafted as dates. Those are also 60 salaries, and a date would still need its `day_zero`, which differs by four years between workbooks. But drafting `number` was a guess too.

| Option | Labels for 400 columns | Against |
|---|---|---|
| Guess `date` | 0 | Turns incomes into dates |
| A real site needs a schema | 0, if the draft is taken unread | The draft has the same guess |
| Draft `"?"` for every number | 400 | Owners would replace them all at once |
| **Draft `"?"` where every cell reads as a date too** | those columns only | Reads those columns once more |

The import refuses `"?"`. Without a schema, a real site refuses such a column the first time it sees it, so a later month whose incomes happen to fit stops nothing. A trial takes numbers.
Serial numbers count up to the year 2080, since the whole five digits would take in most postcodes and many incomes. `20240131` is the same mistake, and gets the same question. 0 and the last day of 9999 prove nothing.

**Left.** One other placeholder among the serial numbers, such as -1, makes the column numbers unless `missing` lists it. Seconds since 1970 are numbers, as no setting reads them as dates.

**Test.** `PossibleDatesTest.aSerialDateIsNeitherANumberNorADateUntilItsOwnerSays` replaces `SettingsTest.aSerialDateIsNoNumber`.
