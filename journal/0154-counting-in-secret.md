# Counting the rows that two sites share, in secret

Component: joins. Status: current.

**Problem.** One site's filter could leave out a few rows of the other's cohort (`0102`). Four spellings of that ran, each with a
filter that left out one borrower. And two sparse columns were refused however many rows they shared (`0065`), so a model
on a lender's cohort could not use a partner's flag. Both need the overlap of two sets of rows, which no site knows.

| Option | Verdict |
|---|---|
| Refuse whatever own statistics cannot settle | closes the leak, but refuses nearly every flag that meets a cohort |
| Let the sites, or the dealer, open the overlap | when it is 3, that is the aggregate which must not leave |
| Set intersection by Diffie-Hellman, with no dealer | a curve operation for each row and set, and it tells the count |
| Count in shares and compare, on the dealer's word | a dealer could add 500 to a count, and so get cells that it is refused today |
| The same, with the dealer's supplies checked | **chosen**; the only one that was built |

**One question.** Every rule across the split became: do these two sets share no rows, or at least so many? A site's sets
are each column's non-zero rows, the rows outside its cohort, each level of anything with two values, and the rows that lack
each value of a code. Sets with the same rows are one, so a cohort's 360 dense columns are one set. A pair goes to the
count only if a + b - n does not settle it. A cohort against dense columns never does.

**Rule 4 needs no more than a count.** `0065` thought that it needed |X|'|Z|. But its bound holds with the size of the two
supports' union in place of n. So a site works out the least overlap at which the cell is safe, and that is the pair's bound.

**The parts are all published.** The overlaps are the same masked product, of indicators, left in shares. The comparison is a
ripple-carry adder under GMW with Beaver's triples. The product is checked as by Freivalds, with one more column, and each
triple by 40 sacrifices. The challenges come from the pad that the dealer lacks. It cheats unseen with a chance of 2^-40.
A tree of carries would take 5 round trips where the ripple takes up to 19 on the stand-in. That saves about a second, and was not built.

**The dealer must go first,** and cannot know the sets. So the first step ends in an *order*, and a second one brings the
supplies. Only products with doubts pay for that, and for a second survey.

**A trap.** The check column depends on a secret that is new in each try. A dealer who repeated its seed would have put one
mask on two such columns, and their difference shows the peer the sets. The trick of `0066` cannot help, since the dealer must
not know the secret. So an order has a ticket, which enters the key and is good once.

**Measured,** on the stand-in, on one machine of 8 cores. The lenders' 40 percentiles, codes and rare categories against 40 flags of a
partner took 37.1 s, 1.14 times the wire time of 4.1 GB. Two thirds of that are indicators, since a flag has two sets. Dense
products send no more than before. `docs/partners.md` has their times.

**Wrong guesses.**
- *That two supports need not be judged as filters, since they make a cell.* A raw support and a pivoted one make none. Two
  flags that are mostly 1 could have differed in one row. This was seen on reading, before it ran.
- *That the rows outside a cohort need meet only supports.* `x * m + 0.5` is dense, and got past a cohort that left out one row of
  `m`. Now all four parts of two filters are judged.
- *That the last bits could simply be opened.* When all is well the two shares are equal, and the promise checker takes equal
  masked lines for a mask used twice. The sites compare digests instead.

**A cohort with a filter at each site** was refused by the planner, as `a & b` is at no one site. It is now taken apart, and runs.

**Left.**
- The bound for rule 4 assumes the worst rows. Two half-empty Gaussian columns with 280 shared rows out of 900 are still refused.
- This is stricter than the local gate, which lets two cohorts differ by one row.
- A column of more than 16 values that is nearly constant on the other's cohort, as under a clamp, is not caught. Nor are two
  products whose filters differ by a few rows. That is differencing, as `0004` concedes.
- `explain` cannot know of a count, so its price leaves the indicators out. (It now gives a bound beside it: `0182`.)
