# The runs' aggregates are compared by their place in the script

Component: accuracy. Status: current.

**The problem.** `NoisyAggregates` numbered the distinct recipes of a line as their answers arrived, and compared the runs' aggregates by that number ([6602](6602-newton-with-withheld-blocks.md)).
Two recipes can be one in the script's own run and two in a perturbed run. All later numbers then differ, an honest sum seems to have moved, and the run with zeros is given 0 for another honest sum.

| Tried on 10 tables each, in a short script and a long one | Before | After |
|---|---|---|
| Three spreads on one line, the first two about `mean(x)` and `mean(2 * x) / 2` | **17 of 20 refused** | none |
| The library's variances, without the grid that avoided round numbers | a constant column's fit refused | the tests with "constant" in their names pass, but see below |
| A constant column scaled up from its rounding: first or last on a line, in `lapply`, in a loop over columns or cohorts; eight formulas | all refused | those that were kept as tests are refused |

**So it refused wrongly, and no wrong answer was found.** In principle a zero could go to the wrong sum and so miss the right one. But the six formulas of the last row that were tried so were still refused with the zeros switched off altogether,
and so were those of ten test classes about cancellation and ties. Other checks, probably the ranges, catch them. Whether the run with zeros is still needed was not settled: the fuzzer was not run without it.

| Option | Against |
|---|---|
| Count every asking, and not only distinct recipes | Answers arrive in another order where one is known already |
| Compare recipes without their numbers | The two spreads above have the same form |
| **The instruction, the calls and `lapply` items that led to it, and the turns of the loops** | One multiplication for each instruction |

Each call of a function now has its own two first turns, where all the calls on a line had two between them.

## The same fault in `Comparisons`

I deleted the grid's offset on those tests alone, and a logit with a column that is always 36 was then refused. The offset was put back.
The cause was a second pairing by order. In the script's own run the constant column's second pass was known already, so its call of `lapply` reached `variance < 1e-12` before the other column's. In the perturbed runs it came after.
A variance of 0 was paired with one of 0.96, the test seemed to wander by 2.9, and the run that decides close calls the other way found no constant.

Each call's comparisons are now paired with the same call's. That fit passes without the offset, and `NoisyAggregatesTest` has a script that was refused before.
A false wander might also have hidden a true close call, by making the wanders unsteady. No script was built for that.

**Left.** The offset stays, since the library's suites were not run without it. `Trajectory` seems to go by order too, and may be the cause of the near tie in 6602; that was not examined.
Two comparisons on one line outside `lapply` are still paired by the order in which their operands arrive.
