# What the smallest sites hid from the twin

Component: accuracy. Status: superseded by [0210](0210-no-sample-of-sites.md).

*Superseded by [0210](0210-no-sample-of-sites.md): the perturbed run is evaluated at every site.*

**Problem.** `0053` named a blind spot of the sampled twin, and `0079` another. Three scripts were written to use them
(`SampledTwinTest`). In each, one direction of the model tumbles at the largest lender, at a millionth of the scale of the
rest. One more unit in the step's last place moves the pooled answer by over 1e-8. All three were returned.

| The direction | Why the sample was trusted |
|---|---|
| a column that is zero at the small lenders | the other cell moved far more, and the test was of norms |
| the difference of two columns that are equal at the small lenders | the same, and no single cell gives it away |
| the first of two models that one function serves | trust was kept by call site, so the two were compared with each other |

**Options.** Only the last was built.
- *The full twin every so often.* Its deviation is at the level of rounding, and so would be any discrepancy. It also costs passes.
- *A loud probe at all sites, a few times a job.* It costs passes too, and sees only the iterations that it meets.
- *Look harder at the script's own aggregates,* which every site sends anyway. **Chosen.**

**Design.** A `Trail` follows one aggregate: one call site, cohort and set of columns. It keeps differences up to the eighth
order, over all sites and over the sample. Progress is smooth and all but vanishes there, while a swing doubles in each order.
- The sample is not trusted while some cell has moved overall, and a million times less at the sample.
- It has *misled* if the eighth differences show a lasting swing of which it has under a quarter. Or if any order has
  grown a thousandfold, and the sample's is not within 70% of it.

A twin that has leaned on a misleading sample has missed some growth, and cannot catch up. So the script starts again with the
full twin. A false alarm costs time and never a refusal.

**Measured.** The three are now refused. In a burst of 50 jobs on 200,000 rows, 150 iterations each, no job started again. The
largest lender answered 151 to 155 wide aggregates for each logistic job, and the smallest 299 to 303.

A fourth script balances on a point that the small lender would restore and the others upset. It is refused too, but it was not
shown to pass before.

**What it could still miss:** a direction that is no single cell, that only large lenders have, and that grows steadily from
rounding to 1e-9 without swinging, while staying under the loop's own progress in every order. The loop would have to start on an
unstable balance that is exact to the last bits. `force` with `twin=full` has no such blind spot.

**Since.** `0148` has scripts that did pass here, and the repair.
