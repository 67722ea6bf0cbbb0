# What is certain to pass a limit is refused at admission

Component: jobs. Status: current.

**Problem.** Two limits were met only at the end. A job's outputs were measured after its script had finished, and a `for` loop of 20,100 iterations made
20,000 round trips before it was stopped. At 80 ms that is 27 minutes of waiting for a failure that the script's text foretold. Both are mended in `62cd9f7`.

**Outputs.** The check moved from `Attempt` into the language's `Effects`, which every `write` passes. The rehearsal at admission runs the same code, so it
meets the limit wherever the data do not decide the sizes. Nothing was added for admission.

**Loops.** A plan's rehearsal stops after 2,000 rounds, so it cannot tell 3,000 iterations from 30,000. Only the last of these options was built, so the reasons against the others are arguments and not measurements.

| Option | |
|---|---|
| Read a `for` loop's bounds | misses nested loops, functions and counted `while` loops, and would refuse a loop that runs on X'X and makes no round trip |
| Let every rehearsal run to the limit | ten times the planning, and the memory of its recipes, for a burst that has no such job |
| Rehearse a second time, only counting, and only if the plan repeats an operator 1,000 times | **chosen** (`LongLoops`, `Script.certainRounds`) |

The count takes only the lines that the plan sends to the sites. It ends at the first branch that the data decide, since a loop that may converge must be given
its chance. So a script is refused only if it could not have ended.

**Left.** A loop that is predicted is counted as if it were stepped, since a failed prediction falls back on that. A size that rests on the data is met
only in the run. `KnownLimitsTest` has the cases.
