# X14: A ratio's gaps were its numerator's and one borrower

Component: disclosure. Status: current.

**Found by** an independent model-run test of the client.

**How it showed.** `debt` was 30% missing, and one borrower had no income. The gaps of `debt / income` and of `debt` then differ by that borrower. Two tables of weights of evidence gave the default, and two fits with `missing_indicator` an amount to the cent.
So did `log(assets)` with one zero, and the bin of zeros of `balance / income`.

**Cause.** A test of a derived value was compared with the groups of every column but those that it is made of.

**Fix.** `Coincidences.ofCurves` compares a curve's or a ratio's tests with the cuts and gaps of its own columns, and with the gaps of both together, which are the inverse ratio's.
The library's probe for sums gets the same answer, so such gaps are treated as a few gaps are: they join an interval, and take only the fixed fill. They are not counted beside another column either, since a mean by the label would give that count.

**Tests.** `test_nothing_is_summed_over_gaps_that_are_one_row_more_than_those_of_the_operands` and `test_gaps_that_are_exactly_those_of_the_operands_keep_their_bin`, in `test_guards_refuse.py`.

**Cost.** A default fit on such a formula is refused, and needs `impute="fixed"`. Its correlations and its means by another column are NaN. Its gaps share a bin, with a warning. An owner can exempt it under `derived`.

**What failed.** Judging every probe so. `correlation` looks for a column's zeros, and a root with one zero lost all its correlations.

**Not covered.** `describe` still counts both sets of gaps, and so tells that one borrower has no income. The gaps of two ratios are not compared with each other, which is a relation among three columns (X12).
