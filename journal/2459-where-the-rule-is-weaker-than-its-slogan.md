# Where the rule for parts asks less than every combination

Component: disclosure. Status: current.

The plain rule would count every sum in every combination of segments, folds and batches. [The site's rule](2450-every-sum-is-judged-in-each-part.md) asks less in three ways. A model-run review of each found two leaks, both in the second.

## A sum over all rows is not cut by segments

It is one fixed set of rows, so it can only be subtracted from a cohort's sum of the same term. That cohort is counted in all its parts, those outside it too, so the difference is a union of parts that passed.
Across versions this needs the cohort to be judged [as of its last new row](2457-a-thin-batch-refuses-last-years-cohort.md). Otherwise the difference has its new rows, which are enough.

## Other segments need only overlap

**Three answers gave one row.** For tests a, b and c, (a and b) less (a and not c) plus (not b and not c) has the rows that pass all three or none. Every pair of columns was well mixed, and one borrower was such a row.
`Margins` now answers a cohort of several columns only if every sum of lawful cohorts that cancels the full combinations also cancels the thin ones. That is a test of rank, and holds for any number of answers.
Wanting 50 rows in every combination was tried first. One odd loan in a third column then denied the cohort of `test_procedures.py`.

**Two answers gave one row.** `CrossTable` let two parts pass if they had no overlap at all. The one loan in which two columns disagreed had a gap in a third, so it overlapped nothing.
Now, unless that test of rank passes, all the parts must be linked.

**Why that is enough.** If the test of rank passes, any sum of answers has a full combination or no row. If it fails, only cohorts of a single column are answered, and a sum of any number of them weighs a row by f(a) + g(b) + ….
If f is not constant, it differs on two parts that are linked. In each combination of the other columns, at least one of those two has a weight other than 0. So the sum rests on at least their overlap, which is the threshold.

**Tests.** `threeCohortsDoNotAddUpToOneRow` and `aThirdSegmentDoesNotHideThatTwoNearlyCoincide` in `PartRuleTest`. Both books are built for the purpose: random ones have no such structure.

**Cost.** With three or more declared columns, a cohort of two is refused more often.

## A count is judged in folds and in batches, but not in both at once

Two versions' counts in a fold can differ by a few rows. But the set's new rows in all the folds are enough, and their number may leave. Given that number, how they fall into folds follows from the site's secret and the keys, and from no cell.
So an analyst could draw the difference from a lawful count with a die. That fails for a sum of values, which is why sums are judged in both at once.
Many counts over known columns could still be solved for the folds themselves, which is the limit that the manual states for any small part.
