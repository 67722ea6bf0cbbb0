# The accuracy check asks every site

Component: accuracy. Status: current.

**Problem.** Since `0053`, the perturbed run of a loop that scans was evaluated at the smallest sites only, and the difference scaled up.
`0098` and `0148` each found loops that this missed, and each added safeguards. At `da25af2` it still returned wrong answers with no
fault involved. The example's logistic descent with 120 steps that are too large gave 5 wrong results of 78, and 3 of 76. One was off by
1.6e-2 while it claimed 2e-10. On other loan data five of six such jobs were wrong, by up to 0.33. With a run at every site, none was.

**The wrong guess** was `0148`'s: that a site which the sample does not see can only add curvature, and that too much of it would show as a
swing in the script's own aggregates. The loss was convex in all these jobs, and the step made them chaotic all the same.

**Options.** Only the last was built.
- *One more safeguard.* The sample had five classes of them already, and each rested on an argument about lenders that nobody had seen.
- *Evaluate the perturbed run at every site, always.* **Chosen.** Speed is to be won back by a bound, which predicted loops have (`0272`).

**What went** in `b823aa3`: `SampleSites`, `Descent`, `Push`, `Trail`, `Series`, `Gradient` and `SlopeTrial`, 855 lines. `twin=full` is still
accepted, and does nothing.

**The price** was not measured again. `0053` has it: with every site, the reduced burst's p99 was 1.27 times as long, and the lenders
used 1.37 times the CPU. A loop that is stepped pays that now.
