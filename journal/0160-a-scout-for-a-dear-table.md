# The smallest site scouts a table that is dear to send

Component: planner. Status: superseded by [0220](0220-the-plan-is-a-graph.md).

*Superseded by [0220](0220-the-plan-is-a-graph.md): the probe was removed.*

**Problem.** The planner cannot know that the gate will withhold a cell of X'X (`0118`). Where it chooses the centre and a cell is withheld, 9 MB have crossed
the link for nothing, and the loop then runs on the sites' own tables after all. At 1 Gbps that is 0.07 s. At 20 Mbit/s, 100 iterations over rare
categories took 9.93 s against 6.44 s with `gram=sites`: **1.54 times the best** (pair 20 of `0161`, before this change).

**Options.**
- Remember which columns had a withheld cell, and expect it again. A pair that is rare in one cohort is not rare in a larger one. A wrong expectation
  costs a round trip for every iteration, and the first job still pays. Not built.
- Have every site say first whether it would withhold a cell. That is a new thing for a site to release, and no table could leave until the largest site had built its own. Not built.
- Ask the smallest site for its table first. It is the likeliest to withhold a cell, and the quickest to build one. If it withholds none, its table is not sent
  twice, since a repeat is confirmed by its digest (`0034`). Nothing new crosses a boundary. **Chosen** (`Scouts`).

A scout costs a round trip. So one is sent only where the tables would take 16 round trips on the wire, where no other job has fetched them, and where the
loop could use them at the sites. On the stand-in's links none ever is.

**Measured**, in the same way: 7.72 s against 7.62 s, or 1.01, on a slower machine. `0161` has a later run, at 1.03.

**Two things had taken a table that was asked for to be the consortium's.** `Hub.shares` would have priced it as fetched for the next job, and a late twin
would have replayed the scout's reply as the whole. The first now wants every holder, and the second remembers how many sites replied.

**Left.** A cell that only a larger site withholds is found as before. On a fast link, a short loop over rare categories builds X'X where a pass for each iteration
would have been quicker, since the centre is priced as if it worked.
