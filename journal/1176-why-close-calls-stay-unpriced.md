# Why the copies after a close call stay unpriced

Component: joins. Status: current.

Bug P6, the part that [0626](0626-the-checks-copies-are-priced.md) left. It is still open.

**How it shows.** `t(log(Z + 1000)) %*% (y - mean(y))` sends six masked products and is priced at five. Its rows show that errors grow, so the check draws the rows' rounding once more.
`explain` reads no row, and a script of the same form with other constants sends five.

| Way to close the gap | Why it was not taken |
|---|---|
| Let the later runs use the copies that are priced | They exist because one draw can be thirty times too small, and a tie needs amplified copies. That would trade a wrong price for wrong answers |
| Refuse a job that needs more than its price | It has a right answer |
| Price the worst case | Where a recipe has a computed constant, each run has a copy of its own. The two checks have about 80 runs, and start again for each new plan and each undecided branch. Such a price would be useless, and still no bound |

[The guide](../docs/partners.md#what-it-costs) says which copies are not in the price, and `MaskedPriceTest.aCloseCallStaysUnderThePrice` is expected to fail.
