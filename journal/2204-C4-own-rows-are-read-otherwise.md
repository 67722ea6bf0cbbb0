# C4: Rows scored in Python or SQL were not read as the sites read them

Component: library. Status: current.

**Found by:** independent model-run tests of the client, and of how it uses DuckDB.

**How it showed.** A lender's own export had a mean probability of 0.27 at the sites and 0.11 at home, since it wrote two spaces in a level and `\N` for a gap. A 32-bit 0.8 fell beyond an edge of 0.8. In a session in Berlin, DuckDB moved 603 of 4,000 scores.

**Cause.** The reading was written three times, and only the sites' had been mended. DuckDB drops an offset when it casts text to `TIMESTAMP`.

**Fix.** `cells.json` lists the marks for gaps, the words for flags, the spaces and the invisible characters. The site, Python and both dialects are built from it.
The client ships a copy, which a test holds equal. A link was tried first, but the package would then not import from a checkout without links.
A 32-bit number goes by its shortest decimal, and a time with an offset through `TIMESTAMPTZ`.

SQLite cannot normalize, so the query lists each level's forms with accents joined or apart. It does not know letters such as the angstrom sign for Å, and takes a zero byte for the end of the text.

A cell that SQL could not read counted as missing, and SQLite took `19388` or `12:30` for a date. Such a row now has no score. In Python, a flag of 2 is an error, as at a site.

**Cost.** SQLite makes 36 replacements in each text cell. That was not timed.

**Left.** SQLite 3.40 was reported to parse 4 of 108,000 short decimals one unit off. Writing an edge as a quotient would mend that for rows that a program stored, and break it for rows that SQLite parsed itself.

**Tests.** `test_same_cells.py` sends the table's entries through the sites' reader, Python, DuckDB and SQLite.
