# A points table that gives every score

Component: library. Status: current.

Bug N5.

**Showed.** For an applicant with no income the table gave 457 points and `score` 477. Its line "if missing" held only the indicator's points, and not those of the fill.
The table was a list of coefficients, but people copy it into a loan system.

**What else it lacked.** The clipping limits. A line for missing cells, where there was no indicator or no bin for them. Levels that the fit never saw, which score
0, and text that the schema lacks, which scores as `(other)` if there is such a level. That `log(0)` is missing, and not the lowest bin. The unit of a date. Without pandas it had
no labels at all, and with it a printed card lost its middle after 60 lines, and showed a slope of 1e-7 as 0.

**Fix.** Exactly one line applies to a cell, and holds all of that cell's points. The lines for missing and unknown values are computed by the encoder's own `transform`.
`lower` and `upper` hold the edges as numbers, so that no program has to read them from a label.

| Option | Verdict |
|---|---|
| Keep the coefficients, and refer to `transforms_` | the reader has to redo the model, from six digits |
| One line for each level | simplest to look up, but the lines would no longer match those of `woe`. A level with a bar in it is quoted instead |
| The base as a line of the table | a loop over the table's columns would look for it in the applicant's row |

**Whole points.** Rounding a copy of the table gives other scores than rounding `score`, by up to half a point a column. `rounded()` gives a card whose table and `score` agree exactly.

**Test.** `test_the_points_table_alone_gives_every_score`, whose scorer in `points.py` sees only the table and the base.
