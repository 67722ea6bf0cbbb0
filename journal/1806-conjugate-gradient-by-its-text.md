# Conjugate gradient, known by its text

Component: accuracy. Status: current.

**Problem.** 26 of the burst's 80 CGs took 32 perturbed runs ([1490](1490-why-conjugate-gradient-is-run-32-times.md)). With a run at half its cost ([1805](1805-half-the-work-in-a-run.md)), perturbed runs
were still 58 of the leader's 227 CPU seconds, and no method had over 7% of a run.

| Option | |
|---|---|
| Record a loop and replay its arithmetic | perhaps 8 ms a run in place of 37, but a second interpreter, and a second set of guards for X'X |
| Test the steps' values ([1610](1610-a-quadratic-shows-in-its-steps.md)), and add liveness | the values show only where these runs went. A step function made of products would hide the rest |
| Allow any loop of sums, dot products and quotients | Newton's method is one, and has several ends |
| **Match the loop's text against the recurrence** (`ConjugateGradient`) | taken |

**The rule.** All of these must hold.

1. The loop is the script's only one, and is entered at most once. After its tests it has no branch, call or `write`, and it shares no line with other statements.
   It ends only on a count, or when the residual is under a fixed bound. A first version allowed any test, so an early iterate could have ended a run that was not drawn.
2. A turn adds `step * p` to x, and `step * A p` to any other vector that the residual is made of. A is linear, and has nothing in it that the loop assigns, not even a counter.
   The step is the residual's square over a quadratic in p, and the next direction is the usual one.
3. Liveness shows that nothing but x is read afterwards. That rules out the kept iterate which defeated 1610, and the count of turns too.
4. In the script's own run and in both plain ones, the direction has fallen to 1e-9 of its peak, and each of the loop's sums and aggregates of several cells has ended at the same place, to 1e-9 of its peak.
   So a loop that is cut short gets no credit.
5. Nothing on another line has parted.

By 2, r + A x is the same in every turn whatever the steps are. So a run that converges, sampled or not, has solved the same system. By 3, the script sees nothing else of the way there.

**What it does not prove.** That A is definite, so a run that was not drawn might not converge. The result that is returned is then still the system's solution. Nor that the step is a scalar, or that A has an inverse.
If not, runs that have parted end apart, and fail 4. For such doubts the job still takes eight runs, as any script with more round trips does, and the runs for its close calls.
A flaw in the rule would thus bring the check down to that standard, and no further.

**Gain.** Perturbed runs fell from 58 to 27 CPU seconds, in one profile each. That includes the PCAs' and one stepped descent's.

**Not recognized,** and so run 32 times if they part: a preconditioner, a count that is printed afterwards, CG inside another loop, and the prelude's functions.
