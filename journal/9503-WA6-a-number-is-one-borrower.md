# WA6: borrowers such as 3.10004109E8 matched nobody

Component: import. Status: current.

**Found by** two independent model-run tests. A link found 1,785 loans of 3,571, with no warning.

**Cause.** The decoder had two patterns of its own for numbers, which knew `.0` and no other spelling.

**Fix.** `BorrowerNames` reads a cell with `WrittenNumber`, as every other number is read. If it is a whole number, that is the identifier. Keys had the same mistake: under a decimal comma `2,000` was the key 2000. Both now take the file's mark, and refuse a cell with two readings if the file has none.

| Cell | Is | Why |
|---|---|---|
| `3.10004109E8`, `310004109,0`, `310.004.109`, `310 004 109` | 310004109 | |
| `3.1E8` | 310000000 | Java leaves out only zeros |
| `1.23457E+11`, `1e+05` | refused, as before | spreadsheets and `printf` round to what they show |
| `12E34`, `+4915112345678`, `007`, `046 454 286`, `1234.01` | text, as before | codes, telephone numbers and leading zeros |

`None` is now an empty borrower too, which is the reported case of ST14. Other placeholders, such as `unknown`, are still taken for one person.

**Cost.** A borrower with marks between thousands now has another hash, so the lender and the partner must both publish again before they match. The changelog says so.
An independent model-run test showed what follows if they do not: borrowers written `310 004 109` at both sites had matched, and 600 that were appended after the upgrade matched nobody, with no warning (WA21).
A stored hash does not tell how its borrower was spelt, so no site can notice. Leaving such numbers as text would end that, and would bring back this bug, for good, wherever only one side writes them so.

**Tests.** `BorrowerTest`, with 19 spellings.
