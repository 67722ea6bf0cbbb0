# E5: where a joined value lay changed with a restart

Component: joins. Status: current.

**Found by** an independent model-run test that repeated jobs across restarts.

**How it showed.** `atSite(cbind(loans, scores), 1)` gave a mean of 2,599, and after a restart 995.

**Cause.** `RowLocations.homeOf` took the first of `RowExpr.datasets()`. That was a `Set.of`, whose order Java salts at each start.

**Fix.** Such a value lies where its first operand does, whatever the datasets are called. `RowExpr.datasets()` is sorted, since the planner walks it too: `SiteGroups` lets the first dataset that it meets stand for a group.

**The search for others.** The uses of `Set.of`, `Map.of`, their `copyOf`, identity maps, weak maps and `findAny` in `algebra`, `language`, `planner`, `accuracy` and the driver were listed, and those that looked as if they were iterated were read. `KeptValueTracker.upToTwo` takes the first of sets of one. `Signature.match` names either of two unknown arguments. No other order was found to reach a plan, a draw or an output. The last bits of a site's sum still depend on how its threads share the blocks.

**Cost.** None measured.

**Test.** `RowLocationsTest.aJoinedValueLiesWhereItsFirstOperandDoes` asks for both orders, so it failed under any salt.
