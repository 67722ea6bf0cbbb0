# WA12: monitor gave an estimate as exact

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** A joined model's `predicted_rate` was 0.088 for 0.091, and `reason` was empty. Its `cutoffs` had NaN for every error.

**Cause.** Its bands are estimated from harmonics, and nothing bounded them.

**Fix.** Vaaler's bound, which the AUC already has, also holds for each class's rows below an edge. `joined.dml` writes it, blurred, as `doubts`. With the bands' ends it bounds the sum of the predictions. `monitor` states that bound, and `cutoffs` fills its errors.
NaN was the other choice, and would have cost a figure that is as a rule within a few percent.

On 12,000 rows the bound on an approval rate was 0.006 to 0.036, and that on an expected loss 16% to 100% of it. They are wide, and they hold.
A joined validation's `calibration` and `roc` are still estimates with no column of errors, as the manual says.

**What the fix broke.** For a score with a few heavy ties the bound is only a few rows, and the noise of the joined sums was 1.8e-10 of it. The accuracy check then refused the whole validation for the sake of an error bar. `test_no_band_of_a_joined_score_cuts_through_its_ties` caught it. The bound is now rounded up to whole rows.

**Test.** `test_estimates.py`.

**Cost.** No further round trip.
