# Counting a cohort's large values in secret, and why a joined logit is still refused

Component: joins. Status: superseded by [7500](7500-J3-J6-a-graded-count-in-each-pass.md).

**Problem (J3).** A joined logit on 800 of a lender's 4,000 rows was refused, with a message about a long tail in a normal column.

**Wrong guess.** I took it for the fit's floor. The first refusal came earlier, in `prepare`: the column's variance in the cohort is a masked product of the cohort with its square. In the worst order the cohort has the 800 smallest squares,
and here 20% of the rows are misses, whose filled and centred value is 0. So a ridge was refused too.

## What was built

Such a cell was "hopeless": no number of shared rows would do. Now each site takes the rows that reach one step of its outline, and the secret count shows that the two sets share enough of them to pass rule 4 by themselves (`BulkOverlap`).
Both sites pick the steps from the two outlines, so it needs no message. An overlap of none is too few for these pairs, which is one constant in the comparison. If unrelated columns would fail at every step, the refusal comes without a count, as before.

That lets the ridge, the preparation and the stream pass. A refusal that is about the pair now names the lender, whichever of the two sent it, since only the lender can be left out.

## What is still refused

Each pass certifies the partner's columns against the lender's residuals in the worst order, where the cohort is again all misses.

| Option | |
|---|---|
| A secret count in each pass | It needs supplies from the coordinator, and about twenty more round trips for each gradient |
| Reuse the stream's count in each pass | The rows whose curve is low at either site must be taken off it. On this book that leaves a mass of about 0.8, against 0.22 needed, or 2.4 if people have two loans (derived). Too little gain for a second certificate |
| Centre the column a little off its mean | It would pass, but only by hiding the misses from the gate, and the intercept's cell undoes the shift |

None was built.
