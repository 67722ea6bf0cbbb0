# Levels that were lost in silence

Component: import. Status: current.

Of the class of W1. Testers of the clients and of the operator's tools found these. Each gave a wrong answer and no error.

| How it showed | Fix | Test |
|---|---|---|
| The code `10002`, which pandas had stored as a float, became `(other)` | A whole level also matches with `.0` after it, as it did in the client | `SourceFilesTest.aWholeCodeThatIsStoredAsAFloatHasItsLevel` |
| `Zürich`, stored as bytes, became `(other)` in new publications too, because an earlier draft had its escaped spelling among the rare values | A level wins over its escaped spelling | `SourceFilesTest.aLevelWinsOverItsEscapedSpellingAmongTheRareValues` |
| At home, bytes were scored as the unseen level `b'rent'` | The client decodes them as a site does | `test_ones_own_rows_may_hold_bytes_or_be_any_frame_with_names` |
| An Arrow table's columns were taken by position | Any frame or record array with names is read by name | the same |

A tester of these fixes found three more, of which the last two were new.

| How it showed | Fix | Test |
|---|---|---|
| A code stored as a decimal, or without its leading zero, became `(other)` | A column that is stored as numbers is matched by value, and refused if two levels have that value | `aCodeThatIsStoredAsANumberHasTheLevelOfItsValue` |
| The text `1.0`, listed as rare, became the level `1` | What the schema lists comes first | `textThatIsListedAsRareIsNoLevel` |
| A gap in an Arrow dictionary was scored as a level | Arrow converts it, and not NumPy | `test_a_gap_in_one_of_arrows_dictionaries_is_a_missing_cell` |

**Cost.** None. Tables that were imported earlier are served and [rebuilt](1326-a-rebuild-by-the-earlier-rules.md) as they are, until they are published again.
Where only 1 to 49 rows are now read otherwise, the rule on versions refuses the same file, since the two versions would give those rows away. It can go with the next real change.
