# E20: A cosine beside its peak passed for exact

Component: accuracy. Status: current.

**Found by** the differential fuzzer, in 2 of 5,000 scripts (seeds 7,100,450 and 7,104,445), with NumPy 1.24.2 as its reference.

**How it showed.** `cos(1e-8) - cos(0)` was 0, and said to be within 2.2e-16. It is -5e-17, and that NumPy gives -1.1e-16. A finite difference of a cosine in the rows did the same.

**Cause.** The check takes a library function's result for exact if it has few bits, as `exp(0)` has. But this 1 is rounded, and a library that is good to one place may give the next double.

**Fix.** `UnaryOp.offPeak`: where a sine or cosine gives 1 or -1 but is more than 2^-61 from it, the check's runs and ranges begin from the next double. Such scripts are now refused. `cos(2 * pi) == 1` still holds.

**Not extended** to `exp`, `cosh` and `tanh`. In 400,000 arguments each, that NumPy gave 1 wherever the C library did, while `cos` differed in 1,650. What they lose is lost in every engine, which is K13.

**Cost.** One more loop over the rows of a perturbed sine or cosine. It was not timed.

**Test.** `PeaksTest`. Five of its scripts were answered without the fix.
