# Probing the rules for versions, products and cut-offs

Component: disclosure. Status: record.

Someone who had written none of [7000](7000-rolling-books.md), [7800](7800-a-models-review.md), 7400 to 7402 and 7500 read them, and then asked for one borrower's values, as an analyst with the library.
It took twenty minutes, and is no audit. Every leak below was run.

## Found

| Route | What it gave | Now |
|---|---|---|
| `means("income * verified", by=...)`, less `means("income", by=...)` | On a cluster, one income to the cent. So it did for an unplanted flag of 97%, in 1 of 60 bins | mended |
| The same with a count for the flag | Twelve rows' sum: a count may have a tenth of exceptions in a bin | mended |
| `cutoffs(exposure="bad")`, with 2.5% defaults | A quarter of a count's noise. Rounding gave the exact defaults at three cut-offs of four | mended |
| New loans owe their whole amount, and one old loan leaves | Its repayments, from two columns' totals in two versions | mended |
| 1,000 rows return under new keys, each with one changed cell | They counted as departed and as new, and so gave a departed loan's amount | mended, but for K61 |
| A flag is set in 200 rows, and then cleared in 199 | The last one's amount | mended |
| A version of flags alone, after a batch with one row in a bin | That row, from the flag's two sides | mended |
| Rows gain an undeclared flag and then leave, or arrive with it and then lose it | The amount of the one that stays | mended for the next version; X18 for later ones |
| One joined score far from the rest of its class | Its place to 2e-7, from fourteen differences of neighbouring harmonics | J6 |

**The product.** The site judged the rows outside a flag only where the flag stood alone beside an amount, since no cell of the library's had a bin, a flag and an amount together. `c * d` made such cells.
Now a flag's other side is judged beside any further tests, and a count that an amount multiplies has an amount's rule. That binds weights too. Admitting no product in bins would have left weighted and approved sums open.

**The exposure.** Zeros lower a root mean square, and hide nothing. The size is now the sum of squares over the sum of magnitudes, which is 1 for any flag. A mean over the rows that are not 0 would need a count that sites can refuse.

**X18.** These histories wait if the flag is a declared outcome, since only then does the cover rule know its rows. Each job compares a version only with the last, so each way of undoing a change needs a remedy of its own.
The class would be closed by keeping every flag in the classes, at two cells a row for each.

## Held

| Tried | |
|---|---|
| Two cohorts on a flag, after a version of flags alone | nothing read |
| A batch withdrawn after an erasure; two batches withdrawn with one old row | nothing read |
| `--erase` beside a waiting version, of one loan that it lacked and one among the copies of departed rows | A cell of sixteen digits was in both tables, the archive and `source_dir` before, and in no file of the cluster after. Both views were denied |
| Products in a cohort: a flag, a rate that is 1 in all but one row, a flag's near complement, a flag with one 2 | withheld or denied |
| A shared model's job: its result, a repeat, a resume, a cancel, sharing it on | not found, and not listed |
| `SummaryCertificate` against a pass, on 1,500 further odd columns, with floors and negative or extreme scales | the same verdict for each; 1,039 cleared |
| The scripts that first showed X6, and two of X4's | nothing read, before the mends of versions above |

## Only read

- **Splines** clip at the edges that `winsorize` may use, with the same bar above a fill. Fits of 3, 4 and 20 pieces ran, but their sums were not subtracted.
- **`SumShape`** drops only constants that the sets look through. No two sums of one shape with different verdicts came to mind.
- **A joined Hessian** tells the coordinator nothing that two gradients would not. The library's own test is of the unweighted X'X, so weights of 0 could leave a pair of columns a few rows. The analyst gets only standard errors.
- **The least cut** and "monthly from" showed no fault.

Not looked at: a partner's refreshed values and its ranges after an erasure, workers' copies, spilled replies, a job that waits or is resumed during an erasure, and the nested levels.
