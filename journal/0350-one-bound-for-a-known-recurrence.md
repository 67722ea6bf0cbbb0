# 0350. One bound for a known recurrence, in place of many tests

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**Problem.** A predicted loop was cleared by three disturbed runs ([0272](0272-stability-without-a-second-run.md)) and by four tests that had each been added after a wrong
answer: crossings, gathering speed, symmetry and steering ([0214](0214-momentum-that-keeps-swinging.md), [0217](0217-feedback-that-the-bound-does-not-cover.md)). A skew
preconditioner beside a moving coefficient still got through, and was off by 4.7e-9. The tests all watched for symptoms, because nothing was known of the script's update.

**Choice.** Identify the update, and bound what it can do. `prediction.md` has the argument. One replay with random
errors does the first part, where the old check took three. AdaGrad, Adam and L1 shrinkage are no longer predicted, and a stepped loop with momentum has a true perturbed run again.

## Options for momentum

A scalar update is not enough: the chaotic loops of 0214 swing with scalar steps. The figures are for the benchmark's jobs with the heaviest momentum (0.85 to 0.9), in NumPy.

| Option | Verdict |
|---|---|
| A true perturbed run, predicted too | Not built. Its errors are random, so they span far more directions than the path, and each needs evaluations. |
| A bound for any curvature that changes at will | At a momentum of 0.9 and a step of 0.5 / L, the worst case grows by exp(0.13) in each step. It clears none of them. |
| Bound each score's move by the longest row times the step | The moves add up to 80 to 113, where the true ones give 10 to 24. |
| Take the moves' root mean square | It does not see a rare column. |
| **The mean move plus so many deviations, which the sites confirm** | Chosen. |

With each step's true longest move the bound is exp(3.4) to exp(5.0) for the eight worst of 448 jobs. But the gate releases no maximum, so the centre must name a limit and
have it confirmed. At up to 210,000 rows those jobs needed 4.7 to 5.3 deviations, and more rows will need more. Eight give a bound of up to exp(9.2), so the limit is 20,000.

**The rule was tested by search.** For one coefficient, value iteration gave the worst growth under a curvature whose logarithm changes by at most c in a step. Up to steps of 1 / L it
stayed below the rule's exp(c / 4) times the root of the momentum, at 1.9 / L it was slightly above, and at 3.6 / L far above. So steps beyond 1.4 / L are charged for. An evolutionary
search over periodic schedules, with two coefficients and Jacobians that do not commute, then broke three drafts:

- Credit for a step that damps lets a schedule reset the coefficients and keep the velocity. No step gets credit now.
- A change of schedule must be charged in full, and not only where it exceeds the friction.
- A change of momentum counts by the ratio of the frictions.

It found nothing against the fourth.

## Measured

The burst's 80 logistic jobs, at 210,000 rows, are all still predicted: 94.3 evaluations and 12.7 round trips on average, before and after. A job with momentum has the sites
compute twelve more scores, in its check.

So are the 80 of the `unshared` mix and of the `cleaned` one. Of 400 fresh loops of the fuzzer, with prediction forced, 98 were predicted and none was wrong.

The fuzzer's new family, `feedback`, draws the kinds of loop that the readers found. None of 100 was wrong, but that is weak evidence: it found none on the old check either, nor
on a build without the limits on the remainder and on resonance. The perturbed run against the prior probably sees most of what it draws. The cases that tell the two apart are in `PredictedLoopsTest`.

**Wrong guess.** Disturbing the first two gradients too. A later fit from the same start takes them up again without asking, errors included, and no update explains that.

**What remains.** 20,000 is a bound on the growth, and is not carried into the estimated error. Doing so would refuse the benchmark's jobs, whose true errors are near 2e-12.
The bound is no idle one: in `ErrorGrowthTest`, where the whole curvature swings as far as it may, the worst of 20,000 cases grows 42,000 times before a limit stops it. Rounding
errors survive that, but a surrogate's would not.
