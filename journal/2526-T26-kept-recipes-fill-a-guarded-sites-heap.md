# T26: Loops that carry a vector filled the heap of every site that needs approvals

Component: jobs. Status: current.

Found by an independent model-run check of clients' records against the promises.

## How it showed

Ten analysts ran an approved stress test of 240 months, which carries one column: `alive = alive * (1 - rowMeans(sigmoid(X %*% shocks - 6)))`, with `shocks` 400 by 100.
Both sites died of `OutOfMemoryError` near turn 118, and again after each restart. Their gauges showed no memory in use.

## Cause

The part rule must see through a recalled value, so `KeptRecipes` held its whole recipe, with every matrix that any turn had broadcast. The only limit was 4,096 operators, and nothing was charged.

## Fix

- The rule computes only what a comparison, another jump or a filter rests on. Of other products it reads which weights are zero, and two powers of two. So beyond 64 KiB an attempt's recipes get stand-in weights that agree in just that, and all turns share them (`RecipeOutlines`).
  If a later step does test such a value, the site says that it has forgotten it, and from then on holds that attempt's recipes in full. The rule therefore decides as before.
- What remains is charged to `memory_bytes` at each step, and freed with the values. An attempt whose recipes have no room loses its own, and the coordinator sends them again. If they cannot be sent at once, that job fails with `LIMIT_EXCEEDED`.

The ten jobs now complete in 94 s, as they do where any script is admitted, and are charged 4 MiB in all.

| Rejected | Why |
|---|---|
| Only charging | Ten such jobs need 1.5 GB, so ordinary work would fail on a small site |
| Cutting old turns off a recipe when memory is short | An analyst could then switch the rule off by making load |
| A quota of `WorkMemory` | Its common part has no room left beside the largest step and the caches |

## Cost, and what is left

Each step walks its attempt's recipes a few more times. A late test of a carried value costs one rebuilding.
A long loop still takes up to about 1 MiB for its operators. With the least `memory_bytes`, 64 MiB, some dozens of them fit, and any more send their whole recipe in each round trip, which is slow.

## Tests

`KeptRecipesTest`.
