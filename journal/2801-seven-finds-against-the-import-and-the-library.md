# Seven finds against the fixes of the import and the library

Component: import. Status: current.

**Found by:** an independent model-run test of those fixes, at `b2912be5`. Each find showed twice, at least once on two real sites, and not in its control.
All seven are mended, and so are the leads below. Each bug's own entry has the fix and its test.

| Fix | How it shows | Cause |
|---|---|---|
| I5 | 550 loans with lines like `North Total,150,<sum>,<mean>` give 554 rows, and a sum of 43,379,409 for 14,459,803. By reading, the code before the fix caught it | `LabelledLines.passesOver` takes any number under `key` for a key, and then refuses only if every number is a running sum |
| I5 | `North Average` and `Portfolio median` become loans in a file without keys | The label is not of statistics' words alone, and nothing in the line adds up |
| I7 | Two frames with `RangeIndex(1000, 1400, name="key")`, sliced differently in Arrow, both get keys from 1000, and join the wrong borrowers. A partitioned frame is refused for duplicate keys | Arrow keeps the note of pandas through a slice, and `FrameMetadata` does not compare its `stop` with the number of rows. The fix brought this in |
| I13 | A dataset of one column, in parts, has 520 rows for 600 | `OneColumnText` drops the empty lines at the end of each part |
| C14 | A procedure averages the codes of a text column | `Program.compile` looks for `_kinds` anywhere in the text, even in a comment |
| I4 | `unsecured_2024.csv` is refused beside `secured_2024.csv`, even with keys and `rows` | `PartNames.requireOwnName` tries starts in the middle of a word. The fix brought this in |
| C16 | `ridge_cg` refuses an amount beside all the levels of two text columns. The earlier text answered at 6,000 rows, though not at 20,000 | `solve` magnifies rounding along the indicators' dependence. The fix brought this in |

About 40 probes of E2, E3, E4 and E7 gave no wrong answer.

**Leads.** `opened + 365 < 20220101` passes C13's check. An honest level `Average` in the first column, with under 50 rows, is refused as a total.
R's unquoted row names like `1.1` shifted the columns once. The hint for a label with gaps, `notna(paid) and (paid or age > 50)`, also drops rows whose label is known.

**What it teaches.** The first two, C14 and I4 are guesses from words or names, which is the habit that the fixes were meant to end.
