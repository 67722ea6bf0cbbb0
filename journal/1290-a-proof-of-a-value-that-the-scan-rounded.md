# A proof of a value that the scan had rounded (B1)

Component: accuracy. Status: current.

**How it showed.** A tester of the language summed `flow / 49` over multiples of 49 that net to zero. Every engine gives 0. The job returned -1.4e-12, and claimed an error of 7.3e-12 of that.

**Cause.** The perturbed runs refused it, and the proof overruled them. A site confirmed only that the recipe, as it was written, has a narrow range. It never compared that with the value which it released, and its scan multiplies by `1 / 49`.

**Fix.** A check of a full range also adds up the terms as they were written. It refuses if the released cell is further from that than the allowance (`CellWidths.disagreeWith`).
That covers each of the scan's shortcuts, also those that [1288](1288-a-folded-score-at-a-tie.md) leaves.

A tester of this fix found that the same sum, plus 1.5, was 1.6e-9 off on 2 million rows, where no proof was asked for: the error is one-sided, and outgrew what the perturbed runs allow.
So a narrow operand that is scaled is now computed as it was written (`SummationPlanner`), and that sum is exact. A wide one is scaled once, after it is summed.
Another tester got past that by binding the quotient beside stored columns, so up to 16 such columns are computed as written too. More are not (R11): that would compute a whole
standardized table in each row, and its effect on a site's memory and limits has not been tried.

**Tests.** `RangeConsumerTest.aFullRangeDoesNotVouchForWhatTheScanRoundedOnItsOwn`, on eight columns, and `FoldedRoundingTest.aNarrowSumOfWholeQuotientsIsExact`.

**Cost.** A wide sum that needs the proof can be refused, though it has one answer. A check of a full range holds 16 bytes more for each cell. Its outcome is still one bit.
