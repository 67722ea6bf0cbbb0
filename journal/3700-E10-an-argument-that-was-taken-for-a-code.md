# E10: an argument that was taken for a level's code

Component: library. Status: current.

**Found by** a lead from an independent model-run test of the language, which [3204](3204-K20-numbers-that-were-taken-for-codes.md) had left open for variables.

| How it showed | Cause | Fix |
|---|---|---|
| `X[, "emp"] == $v` with `v=2` counted "10+ years", and not "2 years". So did `v = 2; X[, "emp"] == v`, `ppred`, `contains` and `replace` | Only a number written beside `==` was looked for in the levels' names | A number remembers whether it came from an argument or from the script's text, through variables, lists and calls |
| `v=02` counted the level "01" of "00", "01" and "02" | The command reads `02` as 2, which no level spelled | Leading zeros do not count |
| `v=true`, or `== TRUE`, counted the first level, which is "false" in alphabetical order | A truth value is 1, and 1 is a code | It is refused |

Each is now a `SCRIPT_ERROR`, since only the analyst knows whether a level or its position was meant. An argument that is text was always right.

**Left.** Inside a loop, a variable that was set to a number in the script still counts as a code: `k = 1` starts a counter in just that way. So does any computed number.

**Cost.** A job that passes a code as an argument must add `+ 0` to the column, if another level's name holds that number.

**Test.** `LevelCodesTest`, in which twelve cases failed before.
