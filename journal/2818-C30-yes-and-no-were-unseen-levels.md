# C30: `yes` and `no` were scored as unseen levels

Component: library. Status: current.

**Found by** an independent model-run test of the clients, which scored a site's own CSV file in DuckDB.

**How it showed.** DuckDB reads `yes`/`no` and `T`/`F` as flags. The exported query then gave all 4,000 borrowers one score, a mean of 0.080 for 0.305, with no error. Python did the same with DuckDB's frame. Levels such as `09:00`, `2021/01/01` and `0x1A` were lost alike.

**Cause.** A flag was matched only to levels that are spelt `true` or `false`. Whatever matched nothing passed for a new level. Python and SQL each had their own matching.

**Fix.** One table, `levels_by_typed_text`, serves both, and knows the sites' words for flags, and times and dates. A number, flag or date in a column that has no level of such a type is refused, since no reader made it of a level that the model knows.

**What failed.** An independent model-run attempt found that one level `F` switched the refusal off for numbers too, so grades given as 1 to 6 all scored as A. It now goes by the cell's type. DuckDB's times with a zone were missed as well.

**Not covered.** A format that the table does not know, in a column that also has a level of that type that it does know.

**Cost.** A new level that is a number, in a column of words, must be given as text.

**Tests.** In `test_same_cells.py`: `test_a_level_is_found_after_a_reader_has_guessed_its_type`, the one after it, and `home` among the cells that cannot be read.
