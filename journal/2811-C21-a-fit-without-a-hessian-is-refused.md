# C21: A penalized fit without a Hessian is refused

Component: library. Status: current.

**Found by:** an independent model-run test of the client. It is open, and no fix was tried.

**How it showed.** The default logit on all columns was `NUMERICALLY_UNSTABLE` on two of seven public tables under the library: `mlc_churn` of R's modeldata, and `CreditCard` of AER. Neither a stronger penalty nor a looser tolerance helped, though the hint advises both.
Without the columns that nearly follow from others, both fit. So did made-up books with a total beside its parts, or charges beside their minutes, even without a Hessian.

**Cause,** by reading only. BFGS's path may magnify rounding, so that perturbed runs part at a test in `glm.dml`, although the minimum is unique.

**Test.** `test_needless_refusals.py`, marked as expected to fail.
