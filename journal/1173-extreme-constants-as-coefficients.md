# Extreme constants across sites become coefficients

Component: joins. Status: current.

What [1022](1022-one-extreme-constant-across-sites.md) left.

**How it showed.** `sum(x * z * 1e-200)` over a lender's and a partner's columns was refused, though no row leaves the range of doubles.

**Cause.** Each column was allowed 200 powers of two, which left the constants 620. And the constant was multiplied into one side, which beyond about 1e-130 does not fit a mask's fixed point.

**Fix.** `SplitFactors` takes extreme constants out, and they multiply the table's cell at the centre. The premises hold each column to its share of the
range that the constants leave (`Factors.largestHarmless`), so the rows as written can neither overflow nor underflow.

**Tests.** `ReorderedArithmeticTest.aConstantBeyondAMasksFixedPointCompletes`, and the one after it.

**Cost.** Nothing more. Constants beyond about 1e±275 in all are still refused. Ordinary rows are then near the end of the range, where the order of the factors matters.
