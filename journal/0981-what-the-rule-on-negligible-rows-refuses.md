# What the rule on negligible rows refuses

Component: disclosure. Status: current.

A second look at [0602](0602-rows-that-contribute-next-to-nothing.md), bug S2. Nothing in the gate changed.

**Do the ways to a release agree?** Few columns in the gate's random tests lay near the new limit. `GateAgreementTest` now has tables of a few large rows
and just about enough dust, and `MagnitudeBoundTest` holds both kinds of a masked product's certificate to the rule, in the worst order of rows. Both passed at once.

**Honest work.** The share of cells that only the new rule refuses, in NumPy, with 400 draws each. The worst size is 99 rows, from which the whole share is asked.

| Terms | 60 rows | 100 | 150 | 300 | 1,000 |
|---|---|---|---|---|---|
| Lognormal with a sigma of up to 2, or its squared deviations | 0 | 0 | 0 | 0 | 0 |
| Its raw squares, as in X'X, sigma 1.5 | 0 | 6% | 0.3% | 0 | 0 |
| The same, sigma 2 | 9% | 64% | 23% | 1% | 0 |
| Its deviations to the fourth power, sigma 1 | 4% | 24% | 10% | 7% | 3% |
| The same, sigma 1.5 | 2% | 15% | 20% | 31% | 40% |
| A logit's gradient at the true weights: 3% defaults, scores with a deviation of 2 | 0 | 0 | 0 | 0 | 0 |
| 2% defaults, a deviation of 4 | 13% | 83% | 5% | 0 | 0 |

These cells do rest on 49 rows to three digits, so the rule is right to refuse them. The older rule already refused a fifth of the squares with a sigma of 2 at 100 rows,
and 35% to 65% of the fourth powers with a sigma of 1.5. Taking logarithms helps, as the refusal says.

Of 80 masked products of flags, scores, incomes and balances, on 120 to 3,000 rows, the previous release refused 11 and this one 12. The new one is a balance with a sigma
of 1.5 against a utilisation, on 120 rows. No stable job of the whole accuracy sweep is refused.
