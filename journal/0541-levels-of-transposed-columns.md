# Levels of transposed columns, and dates in digits

Component: language. Status: current.

**Problem (W21).** `t(home) == t(parents)` compared the codes of different words, and a date column could be compared with 20200101, which was taken
for days since 1970.

**Cause.** The check of levels looked only at the names of columns. Only a date in quotes was checked (`0401`).

**Fix.** Levels are checked, and kept through `ifelse`, `min`, `max` and `replace`, along both axes. A date column may not be compared with a number
of eight digits.

**Test.** `TextLevelsTest`.

**Cost.** Nothing.
