# Four kinds of value that no perturbed run disturbed (R6)

Component: accuracy. Status: current.

**How it showed.** The fuzzer's seeds 4058040, 3213487, 4049099 and 4093992 were returned, and wrong. Every run, amplified or not, had the script's own value, so more runs would not have helped.

| Cause | Example | Fix |
|---|---|---|
| The thorough check took a sum of fractions that was whole at every site for exact, and so cleared what the first check had caught | `v = flag / mean(flag); mse(v / mean(v), v)` | the amplified pair disturbs such sums |
| `solve` gave its right side the same errors as the system's first column | regressing a column on itself and others | the solution also moves by what a fraction of a last place in the right side would do. Other whole places were tried first, and cancelled by chance on a copied column |
| Products and quotients of rounded values were left alone, since IEEE fixes their bits. But where the operands' errors cancel, the step's own rounding is all there is | `floor(cor(x) * 10)` | every perturbed run disturbs each inexact step on a rounded operand, and `prod`. A quotient of exactly 1 is doubted as a difference of exactly 0 is, and no error leads back to the operand |
| Mirrored cells got the same error even where the product's sides differ | `A = t(X * p) %*% X; sign(A - t(A))` | the amplified pair moves them apart |

The thorough check also has one more run, which takes whatever has cancelled to within 2^-46 of its terms for exactly zero, in rows, solvers and spectra too. Random errors move a value across zero, but not onto it.

**A new refusal, mended.** With the larger errors, a conjugate gradient on ten columns was refused. A late residual was within its usual wander of the goal, and so passed for a loss that no longer
falls. `Comparisons` now looks at the next few turns: if one is a millionth of the wander and not zero, the wander was no floor. `test_a_cohort_may_have_a_filter_at_each_site` shows it.

**Test.** `LuckyAgreementTest.noRoundedValueIsLeftUndisturbed`. Four of its five scripts fail at `0783a52b`. The first needs the fuzzer's data to do so, and its seeds are in `findings.dml`.

**Cost.** The thorough check has five perturbed runs where it had four. Of 3,235 stable fuzzed scripts from seed 4,000, 41 were refused (1.27%), where about 1% were before.

**Not mended by this:** a jump, pole or clamp that all runs pass by luck. That is R7.
