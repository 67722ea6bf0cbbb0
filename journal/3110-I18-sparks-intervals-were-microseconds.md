# I18: Spark's intervals were served in microseconds

Component: import. Status: current.

**Found by** an independent model-run test of the import, with files from Spark 4.1.2.

**How it showed.** One lender's `closed - opened` beside another's days gave a mean tenure of 1.3e13 for 300.5.

**Cause.** Spark stores such an interval as a plain integer, and names its type only in a note of its own. [2307](2307-I7-durations-are-raw-ticks.md) read only Arrow's note.

**Fix.** `FrameMetadata` reads Spark's too. An interval of days or less is a duration. One of years is stored in months, so it is refused by name. One of months is already the number that it shows.

**Test.** `RecordedByTheFormatTest.theIntervalsOfSparkAreDaysOrAreNamed`, which writes the note itself.
