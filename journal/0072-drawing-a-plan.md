# Drawing a plan

Component: planner. Status: current.

**Problem.** The console must show where each operator runs and what crosses the WAN. The plan's listing could not be
drawn. Central operators had no inputs, nothing said which central value went to the sites, and each `for` added three
operators for its hidden counter.

**The listing.** In a rehearsal, each central value now remembers the line and operator that made it, and so does each
value that a product or a constant carries to the sites. A scalar that the rehearsal can compute owes nothing to the
data, and is left out. That one rule removes loop counters, with no knowledge of loops.

**The picture.** A general graph layout was not tried. It would need a library, and would place boxes wherever edges are
shortest, while the question is on which side of the WAN they lie. So place is the column, and the script's line is the
row. The operators of one line on one side share a box, under the analyst's own text. Gradient descent is then 8 boxes.

What the first screenshots showed, and what changed:

| Seen | Changed |
|---|---|
| Operators joined by dots read as a formula: `/ · * · +` | each is a chip |
| The logistic estimator's long edges merged into one dark band | edges over more than four rows are faint until one points at a box |
| The result lay below a plan that can be several screens long | the result comes first |
| A vector took a tall panel to show six numbers | it is set in columns |

**Still weak.** A function's lines are drawn where it is defined, not where it is called. The plan is the one made at
acceptance, so it does not show a later change of plan, and it counts 50 iterations for a loop that ends on the data: a
Newton fit estimated at 59 round trips took 10.

**Safety.** Scripts, arguments and `stop` messages are text that anyone may have written. One module makes every element,
and only from text. The content security policy allows no trusted types, so a later `innerHTML` would throw.

**Memory in use** is new in the heartbeat. The first version (`0dce445`) sent bytes, and the screenshot showed figures from 5.1 to
28.6 KiB that followed the lenders' sizes. A figure that fine could count the rows of a cohort that the gate had refused,
so it is now rounded down to whole percent of the budget.
