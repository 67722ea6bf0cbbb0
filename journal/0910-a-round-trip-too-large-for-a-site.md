# H2, again: a round trip that was too large for a site was refused whole

Component: scan. Status: current.

**How it showed.** After [the fix to H2](0572-plans-before-admission.md), a loop on a product of 2,000 by 313 cells, which used to run, failed with `LIMIT_EXCEEDED`
or `NUMERICALLY_UNSTABLE`.

**Cause.** The script's product and those of its perturbed runs share a round trip, and together passed the 104 MiB that a site allows one. If only a
perturbed run was refused, that was taken for a sign of rounding.

**Fix.** `DividedSteps` halves a step that is known to pass a limit of the wire or of the reply, and asks again in halves for whatever a site finds too
large. Values that the step recalls are retained until the next step. A site's refusal for size is `LIMIT_EXCEEDED` in any run.

**Tests.** `DividedStepsTest`, and `test_wide_products.py` on a real site.

**Cost.** Such a step takes several round trips, and one more for each part that a site refuses. Products of over 2.1 million cells together are
divided, though some would have fitted. Sites hold a carried value for one step longer. No change of protocol.
