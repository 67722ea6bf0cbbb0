# Jumps that passed the ranges by way of a loop or a whole sum (R7)

Component: accuracy. Status: current.

**How it showed.** 1,250 short scripts on ties were wrapped in loops in five ways. Four were returned and wrong, and 15 were right only by luck. Now none is either, and none of their 262 stable controls is refused.

| Cause | Example | Fix |
|---|---|---|
| A carried value's range was cut to 2^-44 of it, so a value that was only rounding gained 13 digits | `for (i in 1:7) d = 2 * d - d`, then `d / d` | What an instruction has computed as rounding in every turn keeps its range (`LoopCut`), and so does such an aggregate (`Turns`). A residual that sinks into rounding is still cut, so a loop may run past convergence |
| The sites found a kink in an early turn, but the output came from the last, which they did not check | `out = mean(p * (d * k) / (d * k))` in each turn | After one such finding they check every turn of that aggregate |
| An aggregate that only the last turn uses is asked for only then, and was taken for a late turn | the same, with nothing printed | The first that is asked for counts as the first |
| No run moves a sum of stored fractions that is whole at every site, and its range was judged only at jumps | `1e7 * (sum(fee) - 250)` | One more replay takes that range for a kink. If that matters, the sites are asked whether the sum is exact |

Recipes over two groups of sites needed nothing more. Of 500 scripts on ties with a partner's columns, none was wrong or right by luck.

**Test.** `ReachOfRangesTest`. The generator `ties.py` now wraps its scripts in such loops too, and `test_ties.py` runs 300 of them.

**Cost.** A job with a whole sum of a column takes one more replay at the centre, and one more round trip if it magnifies that sum. A loop with a kink in an early turn costs the sites a slow pass for each turn.
