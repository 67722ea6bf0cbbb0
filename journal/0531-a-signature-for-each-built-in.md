# A signature for each built-in

Component: language. Status: current.

**Problem (W11).** `pnorm(1.96, 0, 1, FALSE)` gave the lower tail, `pexp(1, 3)` ignored its rate, `min(v, na.rm=TRUE)` was `min(v, 1)`, `cbind(a,
x=b)` swapped its columns, and `quantile(v, 95)` was the maximum.

**Cause.** The distributions shared one list of parameters, and a function with any number of operands took any name.

**Fix.** A signature now says which parameters must be named, and whether further operands may have names. Reading every built-in found more of the
kind, which are now used or refused: `read`'s sizes, `table` with named weights and one size, `mean` with weights of another shape, `pmin` of one
operand, bounds of normal numbers, `byrow` of a string, `sparse` in `toString`, weights of a group's extreme, a column of a list, and `icpt` in `lm`
and `lmPredict`.

**Test.** `cases/meanings.dml`, run by `ScriptCasesTest`.

**Cost.** Scripts that passed such operands now fail by name. SystemDS accepts and ignores two of them: the bounds of normal numbers, and `byrow` of a
string.
