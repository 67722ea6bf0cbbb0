# A model as SQL

Component: library. Status: current.

**Problem.** A scorecard is deployed in a database, and must score there as it does in Python. The two engines differ from NumPy, and from each other:

| | NumPy, as the client uses it | DuckDB | SQLite |
|---|---|---|---|
| NaN | missing | above every number | NULL |
| `log(0)`, `sqrt(-1)` | -Inf, missing | an error | NULL |
| `1 / 0`, `7 / 2` | Inf, 3.5 | Inf, 3.5 | NULL, 3 |
| A missing cell `!=` a value | true | NULL | NULL |
| A quoted name that is no column | an error | an error | that text |

An infinity cannot simply be NULL, since `min(a / b, 2)` is 2 where b is 0.

| Option | Verdict |
|---|---|
| One nested expression | Each guard names its operand two or three times, so the text grows exponentially with a formula's depth |
| One text for both engines | Dates and NaN have no common spelling |
| A library that translates dialects | It translates syntax, and the differences are in values. The client also needs only NumPy |
| A chain of common table expressions, with a name for each step | Chosen |

Every number has an exponent, so that neither engine takes it for a decimal or an integer. Every raw column is qualified by its table. A probit uses the series of `glm.dml`, since SQLite has no `erf`.

A query cannot raise an error for one row in both engines, so a row that the model would refuse gets NULL. The test fails if the client gains an operator that its formulas do not use. It runs DuckDB through the driver that the sites already ship.
