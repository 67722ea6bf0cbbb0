# A normal distribution with the mean of residuals was refused (R7)

Component: accuracy. Status: current.

**How it showed.** `qnorm(0.99, mean=mean(r), sd=sd(r))` of a fit's residuals was `NUMERICALLY_UNSTABLE`, and had completed before there were ranges.

**Cause.** The mean was read as a parameter. A parameter leaves its range behind, so one that may be zero is refused, as a flag or a selection must be.

**Fix.** The mean is subtracted from the target, or added to the quantile, as any operand is. It keeps its range, and the script no longer waits for it.

**Test.** `RangesTest.aNormalDistributionMayHaveAMeanOfZero`.

**Cost.** None. A bound of `seq` or `rand` that is zero but for rounding is still refused.
