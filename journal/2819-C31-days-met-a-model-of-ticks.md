# C31: Days met a model that was fitted on ticks

Component: library. Status: current.

**Found by** an independent model-run test of the upgrade from `5d4a73b1`.

**How it showed.** That release stored a duration as nanoseconds, and its client read one so too. After the upgrade the saved model gave every row 0.048, where it had given 0.21 to 0.90. A new fit on the stored version did the same.

**Cause.** C18's fix ([3207](3207-C18-C19-cells-of-other-types.md)) read every duration in one's own rows as days, whatever the lenders had. The changelog even advised scoring again.

**Fix.** The catalog lists the columns that are in elapsed days, and a model keeps that. For any other column a duration is refused, since its unit is unknown. A model is not validated across that change either.

**Cost.** An earlier model on ticks needs its numbers given as ticks. So do plain days need numbers, unless their owners state the unit.

**Test.** `test_a_duration_is_refused_where_the_lenders_have_plain_numbers`. The test of durations now fits on a column that has the unit, with the same cells and assertions.
