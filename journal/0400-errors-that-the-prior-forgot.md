# 0400. Errors that the prior forgot

Component: accuracy. Status: current.

**Problem.** The [bound](0350-one-bound-for-a-known-recurrence.md) shows that errors do not grow. `Linearization` assumed more: it let the Gaussian prior say how fast they shrink.
A category with 2% of the rows and no defaults has almost no curvature, so its coefficient keeps an error in its start. The prior gives it the usual curvature, and the perturbed
run lost the error within a few hundred steps.

A plain logistic descent of 900 steps, whose start came from a variance taken as the mean square less the squared mean, showed it under the default plan. Two of eight such scripts
were wrong. The worse was 6.9e-9 from NumPy and 3.9e-9 from extended precision, and claimed 1e-11.

## Options

| Option | Verdict |
|---|---|
| Answer with the own run's reply, so that nothing damps | Not built. A gradient that is itself an output would no longer show an error in the coefficients. |
| Ask the sites for any difference above a fixed size | Not built. A prediction's own errors come near any size that would do. |
| **Ask the sites if the difference changes the gradient by far more than the gradient's own errors could** | Chosen. |

The factor is 16, and a relative difference below 1e-12 is never asked about. Both numbers were reasoned, not fitted. Such scripts are now refused, and so is a ridge penalty with an inexact centre.
One whose start is only slightly inexact completes, but its perturbed run may take a round trip for each step. The burst's 80 logistic jobs, at 210,000 rows, are all still predicted,
in 12.65 round trips on average.

## What else was tried

The search took 108 runs against NumPy on three sites, of which 53 were predicted, 22 stepped and 33 refused. They had skewed, rare, nearly collinear and outlying columns, momentum of up to 0.98,
up to 5,000 steps, single coefficients and residual sums as outputs, and columns centred from offsets of up to 1.7e9. All had the logistic link. No other was wrong.

**Wrong guess.** A surrogate's errors are steady while the perturbed run's are random, so long loops might outrun their estimate. The worst came to 0.31 of it.

**What remains.** The prior may still damp an error that is below both limits. That matters only if the script feeds it in again at every step, or magnifies it afterwards.
