# A label across sites

Component: joins. Status: current.

**Problem.** A logit on a bureau's columns against the lenders' label was refused, while the hint said that any model on one side's columns runs.

**Decision.** An aggregate that has no legal plan as a whole is expanded over the sums, differences and products that span sites. Each term becomes a demand of its own, and is
planned, priced, gated and perturbed like any other. `t(Z) %*% (p - y)` gives a pass at the partner and the table Z'y, from which `sum(y * s)` follows too. A term that is still illegal
supplies the refusal, so the message names what is really in the way.

A rule for logistic regression alone would have missed Poisson models and every other spelling. A new kind of plan node would have had to nest guards and tables, for no gain.

**Floating point.** Z'p and Z'y cancel at the optimum. Each is perturbed in its own last bits, so the accuracy check measures the loss. Whatever one site can compute stays whole. Where two
terms are not finite, the sum as written might differ, and the aggregate is refused.

**Not done.** `y * log(p) + (1 - y) * log(1 - p)` is linear in the score only by an identity that fails once p rounds to 1. The hint gives the form that runs.
