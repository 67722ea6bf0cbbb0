# Terms that were regrouped

Component: accuracy. Status: current.

**Problem.** A reading of the rewrites led to 54 scripts, each run under four plans against NumPy. They showed four kinds of wrong answer, all under the default plan.

| Rewrite | Script | Error | Remedy |
|---|---|---|---|
| `FuseProducts` moved products past another term | `p = start + X %*% a + X %*% b`, then `tanh(finish - p)`, with times near 1.7e9 | 4.9e-6, and 3.0e-4 with a scale | deleted, except past a zero |
| `MoveWeights` took a weight out of a score | `(K * c) %*% w > 0.9` with one cell set in each row | 0.33 | the tie probe and the thorough check treat it as they treat fusion |
| `HoistGram` sorted a weight's factors | `t(X * a * b * c) %*% X`, where `a * b` underflows and `c` is huge | not zero, where the script has zero | a premise, for three factors or more |
| The first two, and a repeated column, change the sign of a zero | `1 / ((X * y) %*% w) > 0` | 0.41 | **none**: it was listed in [rewrites.md](../docs/rewrites.md) |

## Options

None of the losers was built, and no timing was taken.

- **Keep the offset, and disturb its scale in the perturbed run.** That moves all rows alike, which a variance does not see. A premise on the offset's
  size would depend on the scale of X. So a carried score that starts from anything but zero, or gains an intercept in each turn, is now kept at the sites.
- **Delete the score's part of `MoveWeights`.** `(X * y) %*% w` is how many scripts write a classifier, and each tile would be copied
  ([0163](0163-cliffs-beside-the-stacked-scan.md)). Ties are rare, and the check already knew how to start again without a stage.
- **Keep a weight's factors in the script's order.** Jobs that write them in another order would no longer share a table.
- **Add zero to a moved score, to fix its sign.** The gate must still see the weight as a factor.

**A cost found later.** A script that needs the thorough check and has a moved weight now starts again. The modellers' trust-region logit went from 17 round trips to 32,
and its test's expectation was raised to match. It took 11 before the accuracy check looked for ties at the centre.
