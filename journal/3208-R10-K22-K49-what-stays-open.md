# R10, K22, K49: what stays open, and why

Component: accuracy. Status: current.

**R10.** The marked test's consortium multiplies in doubles, where real sites multiply whole numbers exactly. On a real cluster, twelve products that cancel only as doubles, on 400 to 40,000 rows, were all refused. Four that cancel exactly gave zero. A wrong zero there needs terms below the fixed-point grid, or a lucky dither, and none was shown.

Doubting every zero was tried again. It passes the marked test, but refuses the balances of the borrowers whom a partner has flagged, if there are none. That is an ordinary question, so the change was dropped, and `largeAmountsAndAPartnersFlagThatShareNoRowGiveZero` guards it.

**K22.** A replay that meets other bits [vouches for nothing](2711-K11-the-check-lapsed-behind-its-limits.md), so what remains is that a repeated job may differ in its last bits. The order of a sum follows the width of the vectors. At a site, the sum of a vector's lanes and the vector `exp` also change once they are compiled. Equal bits would need scalar kernels. That was not built. `ProductsTest.aProductHasTheSameBitsOnAMachineWithNarrowerVectors` is expected to fail.

**K49.** `ReorderedArithmeticTest.aSumOfLargeWholeNumbersAcrossSitesIsExact` is expected to fail. No table tells whole numbers that balanced from fractions that they rounded away. No cure was built.
