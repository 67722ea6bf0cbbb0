# A probe's answer is taken as given

Component: library. Status: current.

**Problem.** With [the search inside one job](1580-the-search-for-bins-inside-one-job.md), a validation still took 16 s, as it had in 14 jobs. A profile of the largest site put 64% of its time in checks of ranges.
A score is rounded, and each probe compares it with an edge. So each of some thousand probes was asked by the script, by two perturbed runs, twice more with amplified errors, and once with ranges.

**Options.**

| | Verdict |
|---|---|
| Fewer probes: try short runs first, and infer the longer ones | By count, at best half as many, for three times the round trips. Not built |
| Search on a twin of the score that uses only exact operations | Needs a hand-made exponential for each link, and fails for a column such as `log(x)`. Not built |
| One operation at the sites that judges all of a bin's runs together | The real remedy for the scan, but a new kind of release for the gate. Left open |
| Do not check probes | Chosen |

The check asks whether another correct engine would give the same result. A probe asks whether a gate would refuse, and no centralized engine has a gate. If rounding moves a fiftieth row across an edge,
the search picks other bins, which are as lawful. What is reported is the counts and sums in the bins that were picked, and those are checked as before. So a mass of rows that lies on a chosen edge is still refused.

A probe is marked by `& c` with a constant that nobody would write, so the protocol and the sites need no change. Without the mark, `max(z > 0)` in an ordinary script is checked as it was.
A script that writes a probe's answer gets this engine's, unchecked, and the manual says so.

**A second cause: near ties.** Every search also took the thorough check, which starts the job again with several more runs. Two things in the script looked like ties that rounding decides:
`floor(0.3 / 0.1)` for the ends of a grid, and an interval from the double just under a value up to that value. Whole numbers in a table that also holds a rounded fill would do the same.
None could change a result. They are now written so as not to come near a tie. The division of a bin by each lender still uses the double under a mode, and still pays.

| Single runs, 200,000 rows, four cores | Before | Probes as given | And no near ties |
|---|---|---|---|
| Validation of three numbers | 15.8 s, 31 round trips | 4.9 s, 22 | 4.8 s, 15 |
| Five-fold cross-validation of the tutorial's model | not run | 52.1 s, 90 | 32.8 s, 52 |
