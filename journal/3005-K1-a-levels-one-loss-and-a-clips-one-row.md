# K1, K33: a level's one loss, a clip's one row, and what exact answers still tell

Component: disclosure. Status: current.

**Found by** a model's reading of the library. The routes with figures were then tried on two real sites of 3,000 rows that admit only the library.

| Route | Result |
|---|---|
| An amount that is mostly 0, as a GLM's label | Repeated. One fit gave the only fine among 345 judges, 432.10. **Mended** |
| A model's clips | Shown in one process: a clip reached one new row. **Mended** |
| A logit's few defaults in a level | Repeated. The predictions for the judges add up to 1 |
| A histogram with `describe` | Repeated. The mean is 5/6,000 more than the bins allow, which is the one row with 7 cards |

**Cause and fix of the first.** A label less a prediction had no factors. `SummedSets` now takes it for the label, if that is an amount with zeros. So a GLM needs 50 rows with the amount, or none, in each level, as a ridge regression did.
`PartRuleTest.aGradientDoesNotGiveTheOneLossOfALevel` shows it.

**Of the second.** `Splits` read comparisons, but not `min` and `max`. A clip is now an edge, and `prepare` chooses among those that the sites allow. A winsorized model has no exact losses in a segment or batch too small for its clips.
A clip at 0 is exempt, since the library's own curves bend a stored score there. `LibraryBinsTest.aModelsClipMayNotReachOnlyAFewNewRows` shows it.

**Why the others stay.** At its optimum, an unpenalized logit's predictions over a level add up to the level's defaults. So any exact fit tells their number. To refuse it is to want 50 defaults in every level of every part,
which [refused ordinary cross-validations](2450-every-sum-is-judged-in-each-part.md). Likewise an exact mean and exact counts of the common values leave the rare values' sum, and nearly every count has a thin tail. Neither tells whose rows those are, or another column of them.

**Not tried:** a rare value under a probit, a ratio's bins, averaging the blur, and timing.

**S12 has no new fix.** Two were weighed beyond [2456](2456-a-probe-refused-for-another-sites-rows.md). A fill of 0 never moves. But where each bin has one value and the gaps share the top bin, the bins' sums less the filled column's give the gaps' rows.
A site could record the first fill and refuse any other. Then the next append, which moves the median, would end all fits on that column. What is left is a fill that the owners declare in the schema.
