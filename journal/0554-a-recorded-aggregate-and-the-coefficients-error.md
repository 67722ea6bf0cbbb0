# The coefficients' error never reached a recorded aggregate (R4)

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**How it showed.** A descent from a start with one coefficient of 500,000 recorded a segment's mean probability. That was off by 3e-7, and vouched for 2e-11.

**Cause.** The tolerable error was relative to the norm of the coefficients, and the perturbed run took the recorded aggregate's derivative from a prior in which it was zero.

**Fix.** [Every loop is stepped](0551-every-loop-is-stepped.md), and its perturbed run is evaluated at the sites. That entry has the cost.

**Test.** `EveryIterateTest.aLargeCoefficientDoesNotBlurARecordedMean`, which is off by 5e-9 at `0783a52b`.
