# A code is not a number

Component: language. Status: current.

A text cell is stored as its level's position, and the language took that for a number. A file with amounts such as `23276.06 EUR` gave a
mean of codes, and `t(X) %*% X` on a table with one text column completed. The import now refuses more of such files, but no import can know every
spelling, and a real text column in a regression is just as wrong.

## The rule

Names and kinds already follow values (`Naming`), the same way at the sites, in a rehearsal and in a pooled run. So one check before each
built-in, `LevelCodes`, serves all three. It lists the built-ins that have a use for text, and refuses the rest. A list of forbidden ones would
let the next new function through. The check adds no operator, so approvals match as before: `LevelCodesTest` compares the aggregates of ten lawful scripts on
text with those on plain numbers.

| Use | Decision | Why |
|---|---|---|
| `x == 2` | kept | Loops over levels and `outer(x, t(seq(1, k)), "==")` are how DML makes indicators |
| `x == 36`, `x == 0`, or `x == 1` where "1" is another level | refused | It is meant for the level that is spelled so, and counted other rows or none |
| `a < b`, `max(a, b)` with the same levels | kept | The guide promised it, and grade migration needs it |
| `x <= "C"` | refused | It was never documented, and a drafted order is an accident of spelling: `"Feb-2024" < "Jan-2024"`. The client refused it already |
| `max(x)` for the number of levels | refused | It cannot be told from the largest amount. `length(levels(x))` is free |
| `colMeans(X)`, of which only numeric cells are used later | refused | Following single cells through central algebra would need a second kind of lineage |

## Asking for the codes

| Option | Valid in SystemDS | Against |
|---|---|---|
| a new `as.codes(x)` | no | a script for both engines could not use it |
| `as.matrix(x)` | meant for frames, scalars and lists | scripts use it to unwrap a list's item, which would be an accident again |
| `round(x)`, `floor(x)` | yes | people round amounts |
| `x + 0` | yes | a running total starts at zero |

`x + 0` won: earlier releases run it too, and it already turns a date into days. The compiler recognizes only a literal 0 on the right, so
`total = 0; total = total + X[, j]` is still refused. The addition is really made, so that a script which had it sends what it always sent.
For the same reason `toOneHot` and `confusionMatrix` in the prelude are exempt by name, and were not rewritten with `+ 0`.

## Codes that lose their levels

The first guess was that the existing labels would do. They drop the kind wherever the levels stop describing a column, and those are the most
ordinary lines: `ifelse(is.na(X), 0, X)`, `replace` with 999, `M[, j] = X[, j]`, the filter by a selection matrix. Each would have made codes numbers
again. Keeping the levels there was the other option, but levels size a `table`, so its aggregates would have changed under approved scripts.
`TextColumns` marks such a column as codes without levels, which changes nothing but the check. The mark holds the name of the column that the codes came from:
without it, the error for `ifelse(m, home, X[, 1:2])` blamed a numeric column.

## Left open

One cell of a pooled run, as in `as.scalar(X[1, "home"])`, is a plain number, since scalars have no names. A cluster refuses that line anyway.
`explain` doubts most errors once it has guessed a branch. It reports this one anyway, or a loop that runs to convergence would hide it until the job's end.
After a guessed index, size or mask it still cannot, since the guess may have picked the text column. The run then reports it.
