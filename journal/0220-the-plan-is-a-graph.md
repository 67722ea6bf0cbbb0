# The plan is a graph that everything walks

Component: planner. Status: current.

**Problem.** `Plan` held one choice for each X'X and one for all of a script's carried vectors. From those, four classes each worked out where an aggregate
goes: the run, the cost model, `explain` and the approvals. They had disagreed, and plans were chosen on prices for routes that the run did not take (`0161`).
`Revisions`, `Overruns`, `Windfalls` and three more corrected the plan at run time. An exception restarted the script whenever a shortcut failed. There was no
place to put a predicted loop.

**Options.** Only the last was built (`4bd710f`), so the reasons against the others are arguments and not measurements.

| Option | |
|---|---|
| Compile the whole script to one graph, with its loops and branches, and interpret that | DML's sizes, indices and counts may rest on the data. It would be a second interpreter beside the language's own (`0010`) |
| Unroll the rehearsal into a graph, and run it | broadcast values differ from the rehearsal's in every iteration, and so may the number of iterations |
| Keep the rehearsal (`0051`). Give each call site its nodes, and have one `Router` build them for the planner and for the run | **chosen** |

So the plan's nodes are specimens, and a run executes nodes that the same code builds from the same choices over each iteration's values. Costing, `explain` and
approvals walk what that router returns, and know nothing of routing. [`docs/planner.md`](../docs/planner.md) describes the result.

**What followed from it.**
- A carried vector is known by the line that makes it, and each line has its own choice. `0221` has a script that needs three.
- `PassTrials` prices a choice by sending the rehearsed passes through the code that marks kept values in a real run. It has no model of its own of what would be kept.
- A refused shortcut is a `Guard` whose fallback runs in the next round trip. The script starts again only for a failed premise, or for an unstable result after
  a reordering. Both are returned values, and the new start replays the log of replies.
- One `Replanner` holds the four reasons for changing a plan in the run.

**A fifth copy of a price came back at once.** Predicted loops priced themselves on the job's share of a busy site's cores, while the plan priced stepping
on all of them. With 200 jobs at the sites, a test loop of 300 iterations was priced at 78 s stepped and 664 s predicted, so a burst's later jobs would have been
stepped. The plan now takes the ratio of the two from the prices that the run itself uses (`LoopChoiceTest`). Charging every node for the load would be cleaner, but
it moves each choice of X'X in a burst, and we had not timed that.

**Approvals.** Those that `da25af2` drafted for the 14 examples were installed at three sites of the new build. All 14 jobs completed. The logistic ones were stepped, since
the sites refused what prediction asks first.

**Size.** The aim was that the planner, the driver and the accuracy check together be shorter than their 9,602 lines at `da25af2`. The graph did not do that:
with the other work of the time they stood at 9,743. These went to get below it, and `b63197e` has all three.

| Removed | Lines | What is lost |
|---|---|---|
| The smallest site's table as a probe before a costly transfer (`0160`) | 81 | nothing at 1 Gbps, where it never ran. At 20 Mbit/s, 100 iterations over rare categories went from 1.08 to 1.26 times the best plan, and at 30 Mbit/s 25 of them take 1.63 (`0221`) |
| `explain`'s upper bound on a secret count (`0182`) | 83 | nothing that could be acted on: it said 82 GB beside a product of 11 GB. A sentence now gives the usual cost |
| `KeepGramAtSites`, a pattern beside the algebra of `0118` | 73 | nothing that we found. It also priced a product with computed columns as needing no pass, though no site keeps such a table |

With some smaller cuts that gave 9,552 at `7f9a2f0`. Mending wrong answers then grew the accuracy check, and at `5c1b7933` the three have 7,506, 602 and 1,568 lines, or
**9,676, which misses the aim**. These counts leave out `TableProduct` and `PassPrices`, but include the plan's choice of a loop's strategy. Package `recovery` is in none of them.

**Left.**
- `explain` lists no `Guard`, and gives a scan's row operators no seconds of their own.
- The values that could be fused are one choice together, and a script's ninth and later carried values share the eighth's.
- A site gives the plan one rate of arithmetic, so a pass with `tanh` or `sigmoid` on many columns is underpriced (`0221`).
