# WA5: borrowers in 32-bit floats met strangers' rows

Component: import. Status: current.

**Found by** two independent model-run tests. Of 4,000 loans with eight-digit borrowers in a Parquet column of floats, 1,004 were linked to another person.

**Cause.** The reader printed the float as text, and the borrowers' decoder trusted 15 digits of any text.

**Fix.** The reader tells the decoder how wide the stored number was. A whole number from 2^24 up in 32 bits, or from 2^11 in 16, is refused with the column's name.

**The same floats in a text file** have no type. Before [WA6](9503-WA6-a-number-is-one-borrower.md) they matched nobody, and its fix would have linked them to strangers, since `3.100041E8` is also how Java writes the double 310004100.
No one cell can tell. So a file is refused if it has 20 or more large borrowers that are written as floats, and every one of them is exactly a 32-bit float or the shortest spelling of one. An honest number passes that test at most half the time.
A file with fewer than 20 such cells is believed, and so are floats that were cast back to integers before the export.

**Tests.** Two in `BorrowerTest`.
