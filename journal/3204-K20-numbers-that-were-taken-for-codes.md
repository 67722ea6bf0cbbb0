# K20: numbers that were taken for codes

Component: library. Status: current.

**Found by** a model's reading of [1460](1460-a-code-is-not-a-number.md), [1476](1476-a-text-column-that-was-filled.md) and their successors.

| How it showed | Cause | Fix |
|---|---|---|
| `replace(target=X, pattern=9, replacement=NaN)` on a whole table also wiped the ninth level, and `X == 1` counted the first | Any code passed | One number that meets both numbers and text must be no code |
| `tenure == 2` counted "10+ years", and not "2 years" | Only a level that is exactly the number was looked for | A number that is written out is also looked for within the names. A loop's counter is not |
| After a fill, `kids == 0` did not count the level "0" | A filled column could be tested for any small number | It is refused if a level is spelled so |
| After a copy was filled, `default == 0` on the original counted nothing | Fills were remembered by the column's name | A filled column is known by its own list of levels |

Each is now a `SCRIPT_ERROR`, since only the analyst knows what was meant.

**What no longer repeats.** Exported SQL gives NULL or fails for a cell that it cannot read, which `test_a_cell_that_cannot_be_read_is_not_taken_for_a_gap` shows. A recorded fit treats a new level as `predict` does, as the manual says. That was read, and not changed.

**Left.** One cell of a pooled run is a plain number, but a cluster refuses that line. A number that comes through a variable counts as a code, as a loop's counter must.

**Cost.** A script that tests a whole table with text for 1 must now leave the text out.

**Test.** `LevelCodesTest`.
