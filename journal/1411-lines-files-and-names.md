# Which files are data, which lines are rows, and which cells are names

Component: import. Status: current.

**Bugs N1, N14 and N3.** Each was a silent choice. A folder of parts was passed over, so a mean was 496 for 3,791. A line of totals was a loan. A borrower's row was a header.

## Files

Reading every folder that holds a table would publish `backup/loans.csv` as a dataset `backup`, without the `skip` of its schema. So a folder is a dataset only if its files are numbered or partitioned,
and are not named after a dataset beside it. All else that looks like data, by its name or by its first bytes, is refused. Listing it as "not read" was the other option, but nobody reads
the output of a site's first start. A Delta table is refused too: its folder keeps files that its log has withdrawn.

A partition is a column if every lender has it. Otherwise one lender's way of storing its rows would make the others' files misfit.

## Totals

A label alone does not do: `Total` is also a kind of cover. Arithmetic alone would have to hold rows back. The two are used differently:

- A last line with a label is dropped if some column's sum agrees to 1e-3, which allows for cells that were rounded for show. If none does, it is refused.
- A total without a label, wherever it stands, is as large as the rest of its column together. The sum and the two largest cells show that at the end of the file, for one addition and one comparison a cell.
  It is refused and never dropped, since a real loan might match. To keep that unlikely it must agree to 1e-6, in a column that is mostly not zero.

Subtotals without labels are not caught, nor is a line of averages. With a column `key` both fail for want of a key.

Two stray quotes leave a well-formed file. What gives them away is that the lines of the long cell have just the separators of whole rows. An address of two lines does not.

## Names

The right separator mends the reported case, but not its kind: `Ann Lee,rent,Bath` has no number in it. Refusing every name that comes again in its column was our first idea, and would refuse a column
`default` with a level `default`. So proof of a header comes first: a word above numbers or dates. Only a file without any must pass the tests for text: no name looks like a cell or comes again, and
some column repeats its values so much that a first cell would have. That last test came from a trial: with their headers cut off, 228 of 229 tables of R's packages were refused, and the other was one column of distinct texts.
The price is that such a column with a true header, or an all-text table under a title, needs `header_line`.
