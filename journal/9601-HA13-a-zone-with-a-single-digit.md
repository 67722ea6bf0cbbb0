# HA13: A sound Parquet file with the zone GMT+8:00 was called damaged

Component: import. Status: current.

**Found by** a model's comparison of the code with Spark's.

**How it showed.** The import said that the file "is damaged where Arrow, pandas or Spark noted its columns' types".

**Cause.** Spark notes its session's zone as it was given, and accepts an hour or a minute of one digit. `ZoneId.of` does not.

**Fix.** `OldCalendar` pads such digits. A name such as `Etc/GMT-8` has no colon, and stays as it is. A zone that is none still counts as damage.

**Test.** `OldCalendarTest.anOffsetMayHaveSingleDigitsAsInSpark`. Four of its six zones failed before. Its files are written by DuckDB with Spark's notes, and not by Spark.

**Cost.** None.
