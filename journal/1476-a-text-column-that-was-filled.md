# A text column that was filled

Component: library. Status: current.

[1460](1460-a-code-is-not-a-number.md) refuses `==` with a number that is no code. Of some 150 further spellings, those on filled columns erred both ways.
After `replace(target=X, pattern=NaN, replacement=0)`, `X[, "home"] == 0` was refused. After `ifelse(is.na(X), 0, X)` the levels are gone, so `X[, "term"] == 36` counted no row.

| Option | Against |
|---|---|
| Always allow 0 | `default == 0` on the levels "no" and "yes" would count nothing |
| Drop the levels in `replace` | they size a `table`, so approved aggregates would change |
| Copy the levels into each column's mark | memory for each value that no meter sees |
| **The run remembers the levels of the columns that were filled** (`FilledText`) | goes by name, so the unfilled original is judged as leniently |

A filled column may be compared with any number, unless that spells another level, or lies well beyond the codes and appears in a level's name.

**Left open.** `==` is checked only between one text column and a scalar. A wider matrix, a vector of numbers and the pattern of `replace` are not, since `X == 0` on a whole table is ordinary.
