# A hostile reader

Component: disclosure. Status: current.

**Problem.** The gate's tests were written by someone who knew the gate. They could not show what it had not thought of.

**Method.** 181 scripts were written from `0004` and the specification of the interfaces alone, with no Java read, against 5,000 made-up rows
with rare groups and outliers. Each ran five times on a real cluster: cold, after honest jobs had cached X'X, and under
three forced plans. Commit `bb27917` has them as they first stood.

| At first | |
|---|---|
| refused with a privacy code, under every plan | 175 |
| completed | 4 |
| failed with another code | 2: `prod` over rows, and `mean(X, W)` |
| unlawful versions that were published | 4 of 12 |
| values or keys found in a message, reply, log or file | 0 |

**The four that completed.**

- A second `removeEmpty` that drops one row of the first one's cohort. A site sees the two filters side by side, and each
  is wide on all its rows. Judging every filter on the rows that the others take would refuse a lawful `a & b` in which
  one condition nearly implies the other. So a nested `removeEmpty` now also asks for a count within the outer cohort,
  which the gate judges. A coordinator could leave that out, but it could as well ask for two cohorts.
- `income * (score + (ticket == 1))`. A comparison that is a term of a weight now counts as a filter.
- Two clamps whose vectors have two common values and one exception. Their headers were wrong: such a vector is not
  constant on all but a few rows. Refusing it would refuse a count column of zeros, ones and a few twos, and a third
  constant would get round that. They are kept in `beyond/`, where the tests require that they reveal the row.

`mean(X, W)` is now implemented, and refused. `prod` over rows is still unsupported, and its script is kept apart.

**After reading the code,** five more scripts were written for gaps seen there, and the gaps were closed before the
scripts ran. The planner moved a mask into an existing cohort, where it was judged on all rows; it now leaves it as a
weight. A matrix of zeros and ones was a filter only if its last operator was a comparison; now any computed matrix that
multiplies another is judged by its values. A comparison used as an exponent was not a filter at all.

**Versions.** A, then B, then A with one row changed was accepted. The fingerprints of each dataset's last twelve tables
are now kept, at 16 bytes a row each, and all are compared. The other three changed every row as well, by new keys or
another column, and so obey the rule. Comparing rows without their keys was considered and dropped: in a column of
labels, 100 defaults and 90 cures would look like ten changes. The mean key is now rounded down to a power of two as large
as its distance from the least key, so it still orders the sites, and two versions no longer give away a key.

**Stricter than the rule.** `0004` allows a slice that is a site's whole range. Larkspur refuses it, since a fragment has
no notion of a site. (Since allowed, and `prod` too: `0103`. One clamp and the three versions are now refused: `0102`.)

**Not closed.** Everything in `docs/security.md` under "What exact answers cannot prevent". The surprise was that one
aggregate is enough: a spike, four known decoys and some dust pass rules 3 to 5 together. A stricter rule 4, on the 49
largest terms, would need a sort for every cell, and 50 decoys would pass it.
