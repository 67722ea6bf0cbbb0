# The log-likelihood is taken from the score

Component: library. Status: current.

Bug W15.

**Showed.** With scores over 37 `log_likelihood` gave -272,220 for -33,113, and `log_loss` was off alike.

**Cause.** It took `log(max(1 - p, 1e-300))`, and `p` rounds to 1 at a score of 37, or of 8.3 for a probit and 3.6 for a cloglog.

**Fix.** Each link gives both logarithms from the score, in a form that holds in either tail. Each class is summed by itself, so that no large terms
cancel. `cross_validate` pools scores in place of probabilities. Where a site refuses the sum, `log_likelihood` raises the refusal and no longer
returns NaN.

**Test.** `test_the_log_likelihood_holds_far_in_the_tails`, in `test_rough_data.py`.

**Cost.** Across two sites the loss takes two masked products in place of one.
