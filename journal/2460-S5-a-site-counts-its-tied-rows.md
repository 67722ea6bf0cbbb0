# S5: a row on an approved script's threshold showed in the estimated error

Component: disclosure. Status: current.

**Found by** a model-run test of a site that admits only approved scripts. [The first attempt](1152-a-tied-row-in-the-estimated-error.md) rounded the estimate.

**How it showed.** One borrower scored exactly 0.6. A member with huge values read that borrower's salary from `estimated_error`.

**Cause.** The plain sum and a perturbed one both left, and differed by that row.

**Fix.** For an approved script, wherever a rounded value meets a jump, the site adds a count of its own to the step's pass: the rows that two opposite perturbations put on different sides (`Ties`).
If they are few, the step is refused as `ROUNDING_DECIDES`, whatever the tolerance and the totals. The count never leaves.

**Tests.** `test_the_first_run_is_refused` and `test_a_threshold_between_two_scores_is_answered` in `privacy/test_members.py`.

**Cost.** A job with 1 to 49 tied rows is refused even if they could not move its ninth digit. Each such score is computed twice more, row by row. The band is about 1e-13 of a score, so by chance it holds a row once in thousands of thresholds at two billion rows.

**Set aside.** Comparing a perturbed fragment with its plain form misses the weights that the coordinator has perturbed.

**Not covered.** Procedures get no such count.
