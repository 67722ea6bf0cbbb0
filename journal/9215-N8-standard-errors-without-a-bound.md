# N8: standard errors were estimates with no bound

Component: library. Status: current.

**Found by** an independent model-run review of what the manual admits.

**Showed.** Where sites withheld a block of the Hessian, `summary()` tested by an estimate of it. A heuristic of 8% hid the worst, and nothing bounded the rest. No new case of a large error was looked for.

**Cause.** [1441](1441-no-standard-error-without-a-bound.md) shows that no bound can be had without the withheld cells. [6602](6602-newton-with-withheld-blocks.md) brought the estimates back all the same.

| Option | Verdict |
|---|---|
| Keep them, marked `approximate` | They were within 2% or 3% in three tests. But an analyst decides by a p-value, and cannot tell the fit in which they are not |
| Keep those of the columns that no withheld block touches | Each variance is a cell of the whole inverse, so none is exact |
| **NaN, with the reason** | Chosen |

**Fix.** `isBorneOut` and the last estimate of the information are gone. The estimate still guides the steps. A fit without the Hessian of which no block turns out to be withheld now has exact errors. A model that was saved with approximate ones keeps them, and their mark.

**Tests.** `test_errors_that_would_rest_on_a_withheld_block_are_nan_with_a_reason` and the next, in `test_hard_fits.py`. Two tests there, and one each in `test_models.py` and `test_model_development.py`, asserted the estimates.

**Cost.** A model with a rare pair of levels at any lender has no tests. That is usual with two text columns and a small lender.
