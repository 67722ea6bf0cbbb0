# Odd cells do not make a column text (W1)

Component: import. Status: current.

**How it showed.** 57 of 3,000 amounts were written like `1,012.50`. `cluster up` said nothing, and the column's mean was 1.0.

**Cause.** Fifty odd cells, or 5%, made a draft take the column for text (`0250`), and the draft was applied unseen.

**Fix.** `KindTally` keeps a column's kind if most cells look like numbers, dates or flags, formatted ones included, or if a few
placeholders stand among many values. One site's words do not outvote another's values. The import then refuses the first odd cell by
file, column and line. The one exception is a column of at most 20 numbers whose other cells are all bands, such as `3+`.
`cluster up`, `run --pooled` and `schema` print every draft that they make. `schema` also reads the file by its draft, and reports the first misfit.

**Tests.** `SchemaTest.oddCellsDoNotMakeTextOfNumbersOrDates` and `oneSitesWordsDoNotMakeTextOfAnothersNumbers`; `SchemaCommandTest`;
`UpCommandTest.showsTheSchemaThatItDrafts`; `PooledRunTest.aDraftedSchemaIsShown`.

**Cost.** Categories that are mostly numbers, such as 1, 2, 3 and `unknown`, need a schema by hand. `schema` reads its file once more.
A schema that an earlier release drafted stays in force until a publication brings another.
