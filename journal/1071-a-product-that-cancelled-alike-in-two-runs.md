# A product from X'X cancelled to the same bits in two runs (R7)

Component: accuracy. Status: current.

**How it showed.** After a long loop, `d = mean(x * (y - X %*% b))` of a least-squares fit passed for exact on about one table in a hundred. So `(-2) ^ (2 + d)` gave 6 where NumPy has NaN.
[`0863`](0863-ranges-beside-a-lone-run.md) had left this untraced.

**Cause.** The product is read from X'X, as a sum of a few large terms that cancel. What is left is a small multiple of their last place. The lone perturbed run had other coefficients,
and now and then landed on the same multiple, which need not be zero. The size by which a cancelled cell is disturbed counted only the terms that put the pivots back, and columns near zero have no pivot.

**Fix.** In a perturbed run that size also counts every term with a fractional coefficient (`GramTable`). Whole coefficients are left out, so two levels of one column keep their true zero.
None of 774 such tables is now returned. Disturbing only the cells that are exactly zero left 8 of 794.

**Test.** `LoneRunRangesTest.theRunsErrorsMayCancelExactly`, which was expected to fail.

**Cost.** A perturbed run does twice the arithmetic at the centre for each such product.
