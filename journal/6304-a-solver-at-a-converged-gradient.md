# A solver at a converged gradient

Component: accuracy. Status: current.

**The problem.** Honest Newton-CG logits were refused as `NUMERICALLY_UNSTABLE`. Of 40 with drawn stopping rules on 25 columns, 22 were. Each was also run pooled on six orders of the rows.

| | Fits | The orders differ by |
|---|---|---|
| Returned | 18 | under 6e-12 |
| Refused for "a jump, a pole or a clamp" | 12 | under 4e-15 |
| Refused for their drift | 10 | 3e-13 to 3e-6 |

Twelve drawn line searches were all returned.

**The cause of the twelve.** Their last Newton step starts from a gradient that is only rounding. A range is cut back when it passes to a later turn, so that a loop may run past convergence.
But the inner loop's first turn counts as the same turn as the gradient, so its step, `rr / sum(d * q)`, was one range around zero over another, which is a pole.

| Option | |
|---|---|
| Cut every vanished value where an inner loop first sees it | Returned all twelve. It also hides a jump or a clamp on such a value |
| **Cut only for a quotient of two single numbers that have both vanished** | Chosen. The nine that were run again are returned, within 2e-15 |

Such a quotient is now left to the perturbed runs, as it already was from the second turn on. A refusal had also cost these jobs 250 to 1,700 round trips, where they now take 30 to 100.

**The ten stay refused.** They stop before they converge, with an inner loop cut short or a loose bound, so the solver's own rounding reaches the result. Four have no answer to nine digits. The other six do, by a factor of 5 to 3,000, but the perturbed runs drifted by 3e-11 to 4e-10, which the margin takes over the tolerance.

**Tests.** `InnerSolverTest`.
