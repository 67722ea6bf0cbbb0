# The gate counts people

Component: joins. Status: current.

**Problem.** Fifty rows may be one person's: monthly statements at a lender (K31), or a borrower whom a lender lists fifty times in a partner's range.

| Option | |
|---|---|
| Count distinct people behind each cell | Exact, but every certificate, tally and secret count would need the borrowers |
| **Multiply by the most rows of one person, m** | `Rules` gains one field. The threshold is 50m, and rule 4 takes m times the two largest terms |

m is counted at publication, by a sort, and rounded up to a power of two since the log and the peer see it. One outlier raises it for the whole dataset. The gate's memory grows with the
threshold, so more than 128 rows of one borrower are refused at import. That also catches a placeholder such as `UNKNOWN`.

A linked dataset has the m of all its ranges together, or the sum of the job's ranges' own if that is less. A masked product takes the stricter of the range's and the lender's.

## Each range is judged alone

A job with all lenders, less a job without one, gives that lender's range. The partner's gate sees only the two wholes. So under approvals `PartRule` judges every sum again on each
range's own snapshot, with that range's history, as a lender judges its own rows. Like the rule for segments, that applies rules 3 and 5, and not rule 4.

**Found on the cluster.** After the partner's append had turned misses into hits, a ridge was off in the third digit. The new rows of that rewrite had no gap among them, so the
count of gaps was refused, and the library filled with a median and warned. A set that has only misses now needs no new rows. Its first form, "no new rows is fine if all changes
are known", was wrong: a set may have had one new row in the version before, which nobody was told.

**Found by reading.** A masked product knew the lender's batches, but not the partner's rewrites. Of two products, before and after misses became hits, the difference in a lender's flag
could be one person's score. The range's new rows are now a part of their own in the secret count. That costs honest work: after few misses have become hits, a lender's rare flag is
refused until that lender has appended enough such rows.

## What is left

- K31 stays for a dataset that does not name its borrowers. The site cannot know.
- Rule 7 and the least batch count rows at a lender.
- A product of two partners' linked datasets is not divided by either's new rows. Nor is one with a dataset that is not linked.
- Beyond 32,768 new rows, a rewrite records only a sample of them.
- `least_lenders` at a partner does not count ranges.
