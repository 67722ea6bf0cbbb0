# A recorded script names levels

Component: language. Status: current.

`result_.script` is the evidence of a fit, and the guide says to run it again. It read `data1[, 1] == 1`. Once the level "arrears" was published
before "bad", the same script completed with a model of another label. Three things in it could shift, and each now goes by name.

| Was | Is |
|---|---|
| `data1[, 3]` | `data1[, "Status"]` |
| `column2 == 1`, and `column2 >= 4 & column2 <= 9` for pooled levels | `column2 == "bad"`, and `is.element(column2, list(...))` |
| `read("loans")[10001:20000, ]` for `site("south")` | `read("loans")["south", ]` |

The range mostly failed after a publication, since it no longer made up a site. With sites of equal size it could take another site's rows.

**Pooled levels.** One `==` for each level needs no new function. But a column of 700 postal codes is pooled into bins of hundreds, and each level would be
one more comparison of every row. `is.element` looks the names up when the script runs, and makes two comparisons for each run of neighbours, as the client did.
Names are longer than ranges: a pool of 1,000 names of 30 characters, tried with ten hosts in one question, would pass the limit of 262,144 characters. So levels that all the bins of a
question share are written once.

**Pinning the schema.** A line that stops the script if any level differs would have been shorter to build. It would refuse every rerun after a harmless new
level, and leave a script that nobody can read.

**Saved models** still hold codes, beside the levels that those refer to. The names are looked up there when DML is written, so the file's format is the same.
Bins hold codes too. The name of a text column in a script carries its levels (`_dml.Text`), so that no function which writes a test of bins needs another parameter.

**What a rerun means.** A level that is new falls in no bin: it counts as the first level of a one-hot column, and as neutral evidence. A level that is
gone fails by name. Bins, fills and weights of evidence are the first fit's, since they are the script's constants.

A tidy-up had broken lines in the client's scripts by replacing `, probe(` in the text. With names in the text, that would have changed a level which holds those characters.
