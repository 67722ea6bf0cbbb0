# A fresh reading of the planner, a predicted loop and a release

Component: testing. Status: record.

**Problem.** The documents and the code had been read only by their authors. A reader who had seen neither added a rewrite rule, and explained
one predicted loop and one release at a site.

**The rule** cancelled two negations. It took one new class of about 20 lines, one script for its test, and one line in `RewriteRules`. Costing, `explain` and approvals
were not touched, and the test's plan showed the rewrite at the first try. It was not run on a cluster. The steps had no example, so three names had to be looked up.
The rule was dropped, and is now the example in `CONTRIBUTING.md`.

**Both explanations could be written,** but these things stood in the way.

| What could not be followed | Now |
|---|---|
| *Centre*, *own run*, *round*, *question*, *fragment*, *step*, *try* and *stand-in* were used everywhere, and defined nowhere | [`docs/glossary.md`](../docs/glossary.md) |
| In `prediction`, `Model` was not the analyst's model, `Pass` was not a pass, `Loop` was also a plan's node, `StabilityTest` read as a unit test, and `Trips` said nothing | `AggregateModel`, `IterateSample`, `SmoothLoop`, `StabilityCheck`, `SiteTrips` |
| Its *cleared* was not the gate's, and its *premises* were not a rewrite's | *stable replies*, *conditions* |
| Where prediction stands among the sources of replies; why a try is given up; why 44 iterations | `docs/prediction.md` |
| `Certificate` spoke of weights, faint, solid, raw and batches, and its proof was spread over six methods | its class comment |
| `aboveAll` and `belowAll` counted infinities, and `spread` was a test of rule 4 | named so |
| The walk through a site skipped five of the classes that a release passes | `docs/architecture.md` |

**Also found.** `docs/operations.md` still told an operator to submit jobs again after a kind of corruption that `0191` had closed. Nothing checks such
sentences. `DocumentsTest` now checks what can be: links, the names of classes in the guides, and this journal's index.

**Left.** A *lane* is still a link, a part of a vector, a thread's share of a pass and a group of tests. The gate has two classes named `Share`, one of them nested.
`LoopShortcuts.answer` does four things, and has only been given comments.
