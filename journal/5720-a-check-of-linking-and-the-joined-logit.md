# A check of linking and the joined logit, by someone who wrote neither

Component: joins. Status: record.

**The book.** Three lenders of 9,000, 5,500 and 4,000 loans, with hashed text ids, up to two loans a person at each, repeats across lenders, and loan numbers that two lenders share.
The partner knew 76% of the rows and 16,000 strangers, and had a text column and one with 12% gaps of its own. Links were private, and the sites admitted only the library.
A second book of two lenders had flags aimed at single people. All ran on three busy cores, so there are no timings.

## Against a pooled left join

The figures are the largest relative error of any coefficient, or of a component's share.

| | Ridge | PCA | The partner's logit | Joined logit |
|---|---|---|---|---|
| All rows | 2e-13 | 9e-16 | 5e-14 | 9e-12 |
| Without a lender | 7e-14 | | 2e-14 | 6e-11 |
| With `found` as a column; one-hot text; weights of evidence | | | | 7e-12; 5e-11; 2e-11 |
| Half of the rows | 1e-13 | | refused (J3) | refused (J3) |
| After both sides' appends and dropped rows | 5e-14 | 7e-16 | | 5e-12 |
| The partner, the dealer and a lender killed in one fit | | | | 4e-12 |
| The partner killed in a private match | 6e-14 | | | |

No wrong number, hang or `INTERNAL` was seen. The last three rows leave out the column with gaps of its own, which could no longer be used (J5).

**Wrong guess.** The ridge on half of the rows first seemed off by 2e-3. The partner's fill is learned without the lender's filter, as the manual says.

## What was found

| | How it showed | Now |
|---|---|---|
| A lender's flag or segment marks misses and one hit | A ridge and `describe` gave her score as 723.99999999999 for 724 | mended |
| A lender's column is missing for all misses but one | The product with `found` was released | mended |
| That flag is a joined logit's label | The slope gave 726.8 for 724, when the same sum without the curve was refused | mended, see [5800](5800-the-joined-sum.md) |
| A lender withdraws its opt-in and its dataset | Its range was served again | mended |
| It withdraws and goes down, and the coordinator restarts | The same, since the ledger did not record the withdrawal | mended |
| A lender admits no analyst, or must be pooled | `only(lender, partner)` gave the mean score of its borrowers | J2 |
| The partner publishes a month's scores | It was accepted, and then every private link was refused | refused at once, which is J4 |
| A lender appends among its old keys | Every row of the range moved, and a mean fill became a median | mended by following borrowers. Not repeated on this book |

## A cell counts the rows that have a value

A filled column is nowhere zero, so the certificate took 351 rows for the cell of the flag with the score. But the fill is known, and 350 of them hide nobody. The hole is older than linking,
which makes it ordinary: a lender may well have a flag for a thin file.

| Option | |
|---|---|
| Treat the gaps as a filter | It also asks for 50 misses in each flag. A flag of 4% at a lender of 4,000 has 30, and would be refused |
| The rows that differ from a column's commonest value | The fill need not be the commonest, and every column of whole numbers would add a set |
| **The rows in which each stored column that is read has a value** | No spelling of the fill matters. Columns whose only gaps are the misses are one set |

It applies only between linked sites. Elsewhere it would add a count to most products with gaps, and could take wide ones past 16,384 pairs. That was not measured, so the hole stays there as J1.
A wide linked book whose columns each have their own gaps can meet that limit too.

## What held

- **Steep coefficients.** Six gradients with slopes of 4 to 40, on either side's columns or on a rare flag, were all refused. A mild one was released, and its two largest terms were under 1% of each cell.
- **Misses.** A search of the partner's folders for the plain form of the hashes found none of 3,063 misses, and 381 of 16,943 hits. Most cells are stored in another form, so that is a sample.
- **Withdrawal** of the opt-in alone stopped jobs within four seconds, and no borrower was logged afterwards.
- **Tickets.** No two of a node's `masked` lines had one digest, over 9,016 lines and three kills. By reading: each party spends before its first byte, and seeds are only in memory.
- **Last digits.** Twelve gradients erred by 1.6 to 2.9 times 2^-35 of each column's peak, which is the cover of four shares. The audits of all five nodes were clean.

## Not tried

- The search for rows in last digits with the dealer's masks, which the product does not give out. Only the cover's size was measured.
- The logs' bytes against a tap on the wire, a lender killed in a link, and a leader killed in a fit.
- One person listed many times, erasure, Parquet identifiers, folds, a second partner, approved scripts, and anything above 26,100 rows.
