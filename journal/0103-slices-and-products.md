# A site's whole range, and a product over rows

Component: disclosure. Status: current.

**Problem.** `0004` allows a slice that is a site's whole range, as for one lender's model, or for leaving one lender out.
It was refused, since a fragment has no notion of position. `prod` over rows was unsupported.

| Option for the slice | Verdict |
|---|---|
| Send positions | a site would have to check them, and rule 2 would no longer hold by construction |
| Give `Cohort` a set of sites | every rewrite that rebuilds a cohort could drop it, and return a wrong answer |
| A filter that names sites | **chosen**; the only one that was built |

`HeldBy` is 1 in all the rows of the sites that it names and 0 in all the rows of the others. So it cannot tell one row
of a site from another, and the planner treats it as any other filter. The language turns positions into names, and refuses
a range that is off by one row. The price is that the other sites still make a pass, and that the slice's X'X is its own.

A script's positions hold for one version only. A partner's dataset has one range, and cannot be sliced
by a lender's, except as part of a `cbind` that starts with the lender's columns.

**The product** is `exp` of the sum of `log(abs(x))`, with the sign from a count of negative rows. The gate needs nothing new:
one zero is one infinite term, and is refused. Where a running product would overflow and come back, this one does not.
