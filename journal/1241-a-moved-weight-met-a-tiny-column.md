# A moved weight met a tiny column

Component: joins. Status: current.

A wrong answer that [1178](1178-a-partners-weight-beside-the-label.md) caused.

**How it showed.** `t(z * 1e-290) %*% (exp(z - 120) * exp(x + 120))`, with a partner's `z` and the lenders' `x`, gave 0. The pooled run gives about 1e-286.

**Cause.** The weight moves to the left side, and their product underflowed in every row. The premises bounded the weight and the label, but not the left side.

**Fix.** A further premise says that no cell of the left side lies between zero and 2^-800. A weight is not moved to an extreme constant.

**Tests.** `ReorderedArithmeticTest.suchAWeightIsNotMovedWhereTheOrderMatters`, and the one after it.

**Cost.** One more count for such a product, in the same round trip as the others.
