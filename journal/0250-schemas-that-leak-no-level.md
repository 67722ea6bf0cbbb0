# Schemas that leak no rare level

Component: import. Status: current.

**Problem.** Lenders' files hold text, dates and missing cells, with columns in any order, and none of that loaded. Text needs codes that
mean the same at every site. Codes taken from the rows would publish a level that three borrowers have, such as an employer's name.

| Option | Verdict |
|---|---|
| The union of all sites' values | leaks every rare value |
| Levels with 50 rows over all sites | needs counts under 50 to leave each site |
| Hashed values | a short list of guesses undoes it |
| Levels with 50 rows at one site, and a catch-all for any other value | safe, but next month's typing mistake is silently pooled |
| The same, with the catch-all limited to values on a list that stays at the site | chosen |

A level in a draft is one whose count that site could release. `(other)` costs one bit for a column. Past 100 rare values the column is free text,
and the list becomes `"*"`.

**Kinds.** One word in a column of numbers is a mistake, and should stop the import at its line. "4+" among numbers of children is a level. The draft
takes a column for text once 50 cells, or 5% of them, are of another kind than most. That is a guess, which is why an owner reviews it.

**No schema for plain numbers.** Tests of rule 7 publish versions with other columns, and owners may too. So a dataset of numbers in one order gets
no draft, and its tables keep the digests that they had. Kinds follow the old footer's last field, so old stores are read as they are.

**Keys.** Rows without keys are numbered. Deleting one row then renumbers those after it, and rule 7 looked through new keys only where most rows
had changed and could be told apart. For such tables it now always compares the rows as multisets. Duplicate keys within a file are still refused:
fifty copies of one borrower would pass every rule. Interleaved keys cannot take a masked product, since the partner would have to learn which
lender holds each borrower. The error now says so, with the remedy.

**DuckDB for CSV** was not built. Errors must give the true line, which a row number is not once a quoted field holds a line break. **DuckDB for sorting**
was built (`a42d117`) and saved about a hundred lines. It took twice as long as the merge sort and needed far more memory for wide rows, so it was removed.
