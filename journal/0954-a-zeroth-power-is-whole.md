# A zeroth power is whole

Component: accuracy. Status: current.

**How it showed.** The fuzzer's `cov(a, (b / 0.3) ^ 0)` was refused, although it is exactly 0 in every engine.

**Cause.** A recipe with a rounded constant counts as fractional until a step makes it whole, and a zeroth power was not known to. So its mean was perturbed.

**Fix.** `Exposure` knows that step.

**Test.** `ReorderedArithmeticTest.aZerothPowerHasNoRounding`.

**Cost.** Nothing.
