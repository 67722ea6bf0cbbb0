# One rule for two columns' bins

Component: disclosure. Status: current.

**Problem.** A test was compared with another column by a detector for each case: a cut, a band beside an edge, a union of levels, a union of few values, a pool, an exact cut that the other column may not have, and gaps against gaps.
A second reader cleared most pairs from bitmaps first. Unions on both sides still passed, which was X7.

**Decision.** Take both columns' certified bins for the nodes of a graph, and the rows that two bins share for weights. A cut's weight is the number of rows in which a union of one's bins differs from a union of the other's.
So the rule is that no cut weighs 1 to 49. Any such cut parts some bin of the later column from its next neighbour in the same component, and those two then stay together. That is found once for a column and a division, and a test is looked up in it.

Three things keep it cheap. The flow through single bins settles most tables. Nagamochi and Ibaraki's contraction settles the rest, and a flow is raised only between bins that it leaves apart.
More rows only add weight, so a table is closed as soon as its bins are linked.

| Option | Why not |
|---|---|
| Count every table in a whole pass, at certification | By arithmetic, 400 columns of 96 bins have 80,000 tables of 36 kB in each part and batch. A survey may take 2 MB a thread, so that is 1,400 passes or more. Reading back from the last row closes nearly all in a few blocks |
| A number's gaps as the neighbour of its top bin | A thin cut at any edge would then cost the gaps their bin, and so the column its mean fill. The gaps are a test of their own |
| Refuse every test of a column that has a thin cut | A text would lose all its levels for one. Only the neighbours are joined |
| No allowance for small tails | Simpler, but two tails of 55 rows that share 31 would refuse the later flag. It is kept, for the least cut alone |

## Old and new, side by side

Both judged every test, and the new one decided.

| Books | Distinct tests | Both refuse | Only the old | Only the new |
|---|---|---|---|---|
| The planted ones of `CoincidingGroupsTest`, `PartRuleTest` and three more classes | 1,137 | 58 | 5 | 16 |
| The tape, 30 approved jobs at two lenders | 648 | 0 | 0 | 0 |
| A model development at seven lenders, and five files of the library's tests | 19,996 | 126 | 8 | 0 |

The 16 are the edges of X7's two bands, and edges of a bin of 50 rows that holds the odd one. The 5 are levels of one text that the old rule lost whole. The 8 are edges of numbers and of a ratio, in parts of 3,000 rows.
They were not traced one by one: the old rule held a test against any cut of an earlier number, and the new one only against its certified bins.

**That is also what is lost.** Two approved scripts may have thresholds on two columns that nearly coincide, where neither is near a certified edge. The owner has read both. The library has no such thresholds.
Two columns' gaps that differ in more rows than half the smaller set now pass, as other tests always did.

**Cost.** Every earlier column must be certified first. On the tape at lenders of 6,000 rows, the old comparisons took 790 samples of a profile. The new take 420, and their surveys 320. Both are paid once for a version.

## What was not reached

`site.policy` lost 330 lines of 10,200, against an aim of 4,000. The detectors were 1,107 lines, and the rule needs 777. The backward reader stays, since sets of rows need it too.
What else is there: some 2,700 lines are no part of the rule, 2,300 certify groups and count outcomes, and 1,000 divide rows into parts.
The rest judges what a table of bins cannot see: an amount that is constant, or another's, in all but one row of a set, proportions, rare pairs, and three declared columns at once. Each is pinned by a test of a real leak.

## The leverage test

It would replace most of those: no row may have a leverage of 1/49 among all that can be summed. It was tried in NumPy, and not built, since it refuses honest books at the stand-in's size.

| Rows | Columns | Largest leverage | Rows at 1/49 or over |
|---|---|---|---|
| The tape, 21,000 as at the smallest lender | 360 | 0.93 | 4,182 |
| The tape, 70,000 | 360 | 0.71 | 652 |
| The drawn loan book's smallest lender, 21,000 | 10 | 0.021 | 1 |
| The same with its bins | 76 | 0.029 | 9 |
| Its lender of 105,000 | 10 | 0.051 | 1 |
| Its largest, 672,000 | 10 | 0.004 | 0 |
| One month of the largest, 18,816 | 10 | 0.12 | 3 |
| A total that misses its items in one row (X12) | 11 | 1.00 | 2 |

Heavy tails alone do it. A limit just under 1 would catch X12's single row and pass all of these, but two odd rows would pass it too. X12, X17 and C46 stay open.

**Tests.** `BinTableTest` holds 2,000 drawn tables against every cut. `CoincidingGroupsTest` has X7's cases.
