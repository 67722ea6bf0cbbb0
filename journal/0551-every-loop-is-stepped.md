# Every loop is stepped (R1)

Component: accuracy. Status: superseded by [1631](1631-read-the-rule-from-the-errors.md).

**How it showed.** After a logistic descent on a cohort in which one dummy is all zero, `sum(w != 0)` was one too high. The coefficient was -2.8e-12, where every
engine has exactly 0, and the job vouched for 2e-16.

**Cause.** A predicted loop ran against a surrogate of its gradient, which the sites checked at a sample of iterates. The script was handed values that no site had
computed, and their error was estimated and not known. Here the surrogate's prior gave the empty column a gradient, and its corrections cancelled that only to 1e-12.
Every perturbed run had a non-zero there too, so all agreed. R2 to R5 and H23 have the same root.

| Option | Verdict |
|---|---|
| Mend each case, and keep the sample | An iterate that is not sampled can still be anything |
| Predict only on request | Leaves an option that is outside promise 1 |
| Evaluate every iterate in stacked passes, and carry the true misses to the outputs by a further run | Not built. It is a new mechanism whose only gain is speed, and it would still be a measurement |
| **Step every loop, beside a true perturbed run** | Right by construction |

**Fix.** The `prediction` module is deleted, with the planner's choice `loops`. It was last in `0783a52b`, as was `docs/prediction.md`. The linearized perturbed run of a
stepped descent went with it, since the same prior answered that. `loops=step` and `loops=predict` are accepted, and change nothing. A job's `stats` keep their three
counts of prediction, so that stored jobs read as before, and are zero for new jobs.

**Test.** `EveryIterateTest.aCoefficientWithoutAGradientStaysExactlyZero`. At `0783a52b` it counts 6 coefficients for 5.

**Other tests.** `PredictedLoopsTest` is now `DescentsTest`. Each of its scripts must still be right, or refused, as before. Its limits on round trips went, with
`LoopChoiceTest`, `ErrorGrowthTest` and two tests of a try's mechanics. The fault scenario `predicted` is now `mid-loop`, with the same faults and jobs.

**Cost.** A descent of 300 iterations takes 300 round trips and passes where it took about 12, and the sites evaluate 600 gradients where they evaluated about 60.
At 2.1 billion rows such a job is projected to take about 48 hours, which is the limit on a job's time.

The burst with seed 9318 ran in turn on 32 hyperthreads, and no job failed or was wrong. `8c18c395` has this fix, most of the others, and [the attempt at ranges](0557-jumps-that-every-run-passed-by-luck.md#the-first-attempt).

| | `0783a52b` | `8c18c395` |
|---|---|---|
| p99, s | 83.2, 68.7, 76.0 | 395.0, 401.4, 410.5 |
| of CG and PCA, s | 28.6, 25.8, 28.2 | 30.5, 30.5, 27.9 |
| Passes over the largest lender | 186, 184, 190 | 713, 716, 732 |
| Worst error | 2.8e-11 | 2.7e-12 |
