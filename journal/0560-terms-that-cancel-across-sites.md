# Terms that cancel across sites (R10)

Component: accuracy. Status: current.

**How it showed.** With a lender's `stamp` near 1.7e12 and a partner's `delay`, `var((stamp + delay) - stamp)` was off by 1e-6 and vouched for to 1e-13. Two sites'
sums that rounded to the same double differed by exactly 0.

**Cause.** The rounding of each row was modelled as an error in a coefficient, which centring takes off. And a perturbed run moves equal sums alike.

**Fix.** `RowSizes` compares what a row adds up with the spread of the result, and perturbed runs are disturbed by that ratio once it passes 2^16. A centred column, and across sites any but a mask,
is now a side of a table and not its weight, so that the table tells those sizes. `SplitTerms` and a sum of all cells disturb what cancels by the size of its terms.
`SplitTerms` refuses a term that is added and taken off again, since its sum does not tell how large its rows are.

**Test.** `ReorderedArithmeticTest`.

**Cost.** Such scripts are refused, even where the rows are whole numbers and were not rounded. An approval of a covariance or a weighted sum with a score across sites must be renewed.

**What remains.** [A huge term whose sum is exactly zero](1094-columns-that-their-means-hide.md). Disturbing such a sum would refuse every exact balance
of debits and credits. Its test is expected to fail.
