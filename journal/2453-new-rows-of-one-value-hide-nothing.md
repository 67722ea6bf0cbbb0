# New rows with a standard amount did not hide an erased borrower's

Component: disclosure. Status: current.

**Found by** an independent model-run test of [the rule for parts](2450-every-sum-is-judged-in-each-part.md).

**How it showed.** One row was erased beside 600 new loans that all had the standard limit. Two totals gave its limit.

**Cause.** Every new row counted as hiding, whatever its value.

**Fix.** A summed column must vary among those rows by themselves, unless it is constant in the whole set. Until it does, its sums are refused.

**Test.** `PartRuleTest.newRowsOfOneValueHideNoErasedAmount`.
