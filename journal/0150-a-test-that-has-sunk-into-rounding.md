# A stopping test that has sunk into rounding

Component: accuracy. Status: current.

**Problem.** `0130` ran no late twins if the ordinary ones ended within 3% of the tolerance, since the script had then converged. That is
false for a common loop: descend until the loss no longer falls. The loss is flat to the last bit while the coefficient still moves in its
eighth digit. Runs that stop in the same iteration agree perfectly, and rounding picks the iteration.

`NoisyTestsTest` spells that test in four ways. At `191dab0` three of them were returned wrong on some of ten tables, by up to 2.4e-8. It was
no rare luck. Also, `old - loss > 0` has no ratio to judge, and `!=` was not noted at all.

**Options.** Only the last was built.
- *Late twins for every close call, however well the twins agree.* The residual of a converged conjugate gradient is always a close call,
  so each would run five times. In `0130`'s model that also refused stable jobs.
- *More twins.* Each stops in the script's iteration about as often as the first does.
- *Tell the kinds of close call apart.* **Chosen.**

**Design.** `Comparisons` keeps both sides of each test, and finds three kinds. Late twins decide them all as before.

| The two sides | A close call is a margin under | Judged |
|---|---|---|
| have drifted apart as they shrank | three times their wander, as a ratio, within `0130`'s limit | if the twins used over 3% of the tolerance |
| are within 1% of the twin's | three times their wander, as a ratio | always |
| have wandered by the same amount all along | three times that amount, as a difference | always |

The third kind is what is left of a cancellation. A residual is not, since its wander shrinks with it.

**Measured.** None of the 40 jobs is now returned wrong. With a goal of 1e-10, all ten are returned. `0152` has the sweeps.

**Left.** The first kind is as `0130` modelled it: a miss is rare, and not impossible. It needs a rounding that goes over three times as
far as either twin's did, or past the limit. No finite number of runs rules that out, and a proof by intervals would refuse every
conjugate gradient. `0152` counts how often it was seen.
