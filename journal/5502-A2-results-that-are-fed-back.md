# A2: a result that is fed back has its range in every turn

Component: accuracy. Status: current.

**The problem.** An inner loop's result gets a range as wide as the perturbed runs drifted, so that a later clamp cannot hide that it has few digits. A result that an outer loop fed back got that range only in the last turn.
The exemption was there for Newton's method, which caps a solver's rough step and corrects it in the next turn. But a script could clamp such a result in the rows, in an earlier turn, and keep what came of it.

**Options.**

| | Outcome |
|---|---|
| Delete the exemption, and no more | An earlier trial: it refuses that script, and 2 of 8 Newton fits, at their `min(1, 1 / length)` |
| **Also leave a central clamp in a loop to the run that crosses it** | Chosen. `Clamps` already takes such an operand across its bound, and that run shows whether the next turn corrects it |

The clamp's kink is dropped only if its operands have none, so a kink from an earlier step still passes through. The graph no longer tracks on which loops a value rests.

**Measured.** The marked test of `KeptIterateTest` is now refused, and the Newton fits there are not. The fuzzer, on the same fresh seeds from 7,310,000, before and after all the changes to the check:

| Family | Run | Returned, before and after | Stable ones refused, before | After |
|---|---|---|---|---|
| `scripts` | 2,000 | 1,583 | 30 | 31 |
| `loops` | 200 | 164 | 3 | 3 |
| `ties` | 400 | 104 | 89 | 90 |
| `feedback` | 75 | 40 | 1 | 1 |

The two further refusals, of seeds 7310152 and 7310345, were refusals by the privacy rules before. Neither script has a loop or prints.
No answer is wrong, but for one that the fuzzer calls so both before and after. `ties` 7310122 takes `sqrt(-sd(fee))` of a constant column: the result is exactly that of extended precision, and NumPy has NaN in every order.
