# A folded score at a tie (B1)

Component: accuracy. Status: current.

**How it showed.** A tester of the language found two wrong counts, on ten columns of whole numbers.

| Script | Every engine | Returned |
|---|---|---|
| `sum((X / units) %*% points > -11)`, with months turned into years and whole points | 2,873 | 3,013, said to be exact |
| `(X - 34.9375) %*% w > 0.01875` with one weight of 0.3, as a mask of a sum | 287,394.28 | 299,289.01, said to be within 3e-14 |

**Cause.** From eight columns on, a site folds scales, shifts and pivots into a product's weights, and gave those bits to the comparison. The accuracy check judges the recipe as it was written, which is exact.
In the first script the perturbed runs disagreed, and the proof overruled them. In the second the folded shift erred by more than any probe moves a score.

**Fix.** A product is computed from the script's own terms if it reaches a jump, a filter, an extreme or a kept value, or if its weights are whole points (`ExactScores`).
Extremes and kept values are included so that `s == max(s)` sees the same bits on both sides. A product of stored columns that folding leaves as they are is still stacked.

**Test.** `FoldedRoundingTest`.

**Cost.** Such a product of shifted, scaled or pivoted columns is no longer stacked with other jobs', and needs a register as wide as its operand. A descent whose scores go only into smooth functions is stacked as before, unless it keeps them.
