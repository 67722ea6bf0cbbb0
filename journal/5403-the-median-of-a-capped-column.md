# The median of a column that is mostly at its cap

Component: library. Status: current.

Bug C44.

**Wrong guess.** [The first reading](4201-C43-C44-bins-that-serve-the-call-badly.md) was that the bin has no mode. I wrote a second search for one, and the median stayed NaN. The bin's table showed that it had the mode all along.

**Cause.** A large bin is estimated from each lender's own pieces. The smaller lender could count none, since the fixed tree allows no edge just under the cap there. Its rows then [counted as lying anywhere](2812-C22-a-quantile-without-one-lender.md) in an open-ended bin.

**Fix.** In a bin with over a quarter of the rows, `withSureMode` has already asked every lender whether a third lies beside the mode. So there those rows keep the mode. The second search was dropped.

**Test.** `test_a_column_that_is_mostly_at_its_cap_has_a_median`.
