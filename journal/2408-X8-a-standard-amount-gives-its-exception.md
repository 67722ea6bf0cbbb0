# X8: an amount that is mostly one standard value gave its one exception

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** The mean and the mean square of `limit` by `home` gave the one boat whose limit was not 5,000.

**Cause.** `member * limit` has two common values, 0 and 5,000, so rule 5 passed it.

**Fix.** Under [the rule for parts](2450-every-sum-is-judged-in-each-part.md), an amount that is a factor beside a test must vary in no rows or in enough on each side of that test, whatever its commonest value. This is counted even where the site has only one part.

**Tests.** `PartRuleTest.aStandardAmountHidesNoExceptionInABin`.

**Cost.** Such means are NaN, such a ridge regression is refused, and such a logit goes without its Hessian.

**What was rejected.** Doing the same for columns of at most twelve values. A small level often has under 50 loans of the rarer term, and what follows there is only their number.
