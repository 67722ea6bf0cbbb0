# One extreme constant across sites

Component: joins. Status: current.

**How it showed.** Since [0952](0952-extreme-constants-across-sites.md), `sum(x * z * 1e-100)` over a lender's and a partner's columns was refused, although it had been right.

**Cause.** Any constant outside the safe range stopped `SplitFactors`.

**Fix.** It regroups the factors if their exponents cannot add up to more than a double's, counting 200 for each column. Premises hold those columns to the safe range.

**Tests.** `ReorderedArithmeticTest.oneExtremeConstantAcrossSitesCompletes`, and the one after it.

**Cost.** Two counts for each column, in the same round trip. A constant beyond about 1e±180 is still refused, and can be moved out of the sum.
