# K12: printing only the digits that were checked

Component: accuracy. Status: current.

**The problem.** [The first fix](3701-K12-printed-numbers-and-small-counts.md) refused a job whose printed text differed between runs. Residuals always differ, so it needed exemptions: for what a loop had iterated on, for anything
like a residual, for scripts that also write, and for counts beside a large sum. Each exemption was a way to print a wrong number. A variance of 1.016 was printed as 1.031.

**The rule.** No job is refused for its text. Each printed number gets a radius, and is cut to it. `SingleNumbers` and `ShownNumbers` are gone, and so are the graph's marks of what a loop has iterated on.

| Choice | Rejected | Why |
|---|---|---|
| Strings keep their numbers' values (`PrintedLine`) | Comparing the runs' text | `%.3f` hides a distance of 0.0004, which with the margin of 30 takes the last two digits. Text also cannot tell `x12` from a number |
| Cut every number, to 13 or 14 digits at best | Leaving those within the tolerance | It would be one more exemption, and the last digits shown would be wrong |
| `?(3.12E-17+-4E-15)` | `0`, or a bare `?` | An unconverged gradient must not look like zero, and the client needs this run's own count of iterations |
| The digits follow from the distance's power of four | The digits that the texts share | The distance may be one row's value, and shared digits would tell more of it |
| Amplified runs count in full | Dividing by their 256, as for outputs | A count that jumps is not amplified. It costs one digit in a job that has such runs |
| Lines pair by the turns of their loops | By their order | One more turn in one fold's fit would shift all later lines |

**Where there are no perturbed runs.** A proof's ranges give the radii. A loop that ran ahead had no bound on scores that it only printed, such as its accuracy. To treat them as outputs would step a loop that prints one in each turn, since
a proof takes 64 claims. So the sites are asked once to confirm 2^-24 of each, and otherwise the number is shown with a bound of `Infinity`. That is one more round trip for such a script.

**What failed.** `sum(halves > mean(halves))` is exact, but runs move the mean, so it was shown as `?(400+-2000)`. A refusal used to lead to the proof, which cleared it. A printed count in doubt now tries that proof too.
On the way I found that a proof noticed a lost range only when an output was written, so never in a script that only prints.

**Counts in outputs** must agree to the tolerance of their own cell, at any tolerance and beside any sum.

**The small cell.** The marked test asked that `rbind(1, d)` be refused, where `d` is zero but for rounding. That result is within 1e-15 of exact arithmetic by the norm, which is the promise, and nothing tells `d` from a coefficient that is zero.
The test now asserts that the result is within its estimated error, and that `d` alone is refused.

**Measured.** The fuzzer's new `--digits` has scripts print what they wrote, and holds each digit and bound against extended precision or NumPy.

With the perturbed runs alone, none of 600 `scripts` showed a wrong digit, and I took that for enough. But 4 of 300 `ties` did: all runs passed a pole or a jump on one side, as in `is.infinite(log(abs(gap)))`.
Outputs are guarded from that by their kinks, so a printed number's radius now covers its kink too. A kink that takes digits from a number which had nine leads to the same narrower replays as a refusal.
Then none of 400 `ties` showed a wrong digit.

**Tests.** `PrintedDigitsTest`, and `test_every_digit_that_a_script_prints_is_right`.
