# C10: a listed weight, and a declared segment of a one-column dataset, were denied

Component: library. Status: current.

**Found by** an independent model-run test of the Python client.

**How it showed.** `offset="log(months)"` was denied although the policy listed it. `where=products.term == "long"` was denied if `products` had no other column.

**Cause.** The site compared two spellings of one recipe. The client wraps whatever may be infinite in `finite`, and a plan leaves out the selection of a dataset's only column.

**Fix.** `ArgumentRules.isListed` looks through `finite`, at any depth and on both sides, for weights and derived columns alike. Beneath a test or a clip the two spellings differ in the rows that are
infinite, so the site then counts those, and wants none or enough. `ProcedureShapes` drops that selection from the arguments and from the fragments alike.

**Tests.** The `weight` lines of `ArgumentRulesTest.anArgumentIsJudgedByItsType`, and `aSegmentMayBeOfADatasetsOnlyColumn`.

**Cost.** One more sum, only where an inner `finite` differs.

**What failed.** Looking through every `finite` with no count: `debt / income > 1` less `finite(debt / income) > 1` would have been the one borrower without an income.
