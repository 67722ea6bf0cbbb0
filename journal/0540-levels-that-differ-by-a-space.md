# Levels that differ by a space (W20)

Component: import. Status: current.

**How it showed.** With the levels `own`, `own `, `rent` and `parents`, every count was another level's, or zero.

**Cause.** Levels are stripped, as cells are, and a code was the number of different levels so far.

**Fix.** A code is the level's position. The import refuses a schema with two levels that are the same once stripped. The check is not
made when a schema is parsed, so a site that has such a one can still publish the correction. Rare values are stripped too.

**Test.** `SchemaTest.levelsThatDifferOnlyBySpacesAreRefused`.

**Cost.** Nothing. A table that an earlier release imported under such a schema keeps its wrong codes until it is published again.
