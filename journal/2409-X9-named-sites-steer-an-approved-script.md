# X9: any analyst could steer an approved fit by naming its sites

Component: disclosure. Status: current.

**Found by** an independent model-run test of disclosure at sites that admit only the library and approved scripts.

**How it showed.** Eleven runs of one approved least-squares step, on different sets of lenders, gave a cell of X'X that rested on one row.

**Cause.** The gate judged `t(X) %*% (X %*% w)` for the given `w`. Several values of `w` give its coefficients, which it had not judged.

**Fix.** `ColumnRule` refuses a cell of an approved script that is a polynomial in an amount and in another column that share only a few rows. That closes the same route for a member that changes its own data.
`Scales` closes the related route through underflow: it follows the constants of a recipe, and refuses one that scales the rows beyond 2^900 either way, in one step or in several.

**Tests.** `PartRuleTest.noWeightsGiveTheRowThatTwoColumnsShare` and `noScaleMakesAThresholdOfAnUnderflow`, and `privacy/test_members.py`.

**Cost.** An approved fit on such a pair is refused, even with fixed weights.

**What was rejected.** Binding the sites in an approval. A member could still move the weights, and every new lender would need new approvals.

**Left open.** The number of rows that two flags share, the same cells under a filter or among new rows, and a tied row in the estimated error.
