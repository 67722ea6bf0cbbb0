# The run with zeros starts early

Component: accuracy. Status: current.

**How it showed.** Once `MoveWeights` was deleted ([0559](0559-rewrites-that-changed-the-value.md)), the modellers' descent with class weights took 41 round trips, where 23 are expected.

**Cause.** Under balanced weights, the intercept's first gradient is zero but for rounding. `NoisyAggregates` then asks for one more run, which started
after the script's end. Whether it asks depends on the gradient's last bits, so the script had been spared by luck.

**Fix.** In a script with a lone perturbed run, that run starts as soon as such a cell is seen in the first six round trips. If more are seen later, another follows at the end.

**Test.** `ReorderedArithmeticTest.aFirstGradientThatIsOnlyRoundingDoesNotDoubleTheRoundTrips`.

**Cost.** Nothing, unless more such cells turn up later: then one run more.
