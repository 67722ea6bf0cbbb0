# X4: sums in bins, before and after an append, gave the new rows

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** Four routes gave single new borrowers' incomes or intervals: a fit on an old `prepare`, an open site's dataset as `data`, `histogram`, and an approved report.

**Cause.** The site counted a bin's new rows only if the script sent a probe of it. It never checked that what it summed had been probed.

**Fix.** Under [the rule for parts](2450-every-sum-is-judged-in-each-part.md), the site reads the sets from every fragment that it sums, whatever admitted the script.

**Tests.** `PartRuleTest.aBinWaitsForEnoughNewRows`, and on a cluster `test_no_bin_or_cohort_parts_an_appended_row`.

**Cost.** After a small append, bins are few and an old `prepare` is refused, until a larger one follows.

**What was rejected.** Pinning a model to its versions. It closes one route of four, and forbids what is lawful after a large append.
