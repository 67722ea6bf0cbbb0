# A second reading of the last changed tests

Component: testing. Status: record.

A model that wrote none of these changes read them at `451e5723`. Another read those of the promise checker, and found it no less strict.

| Test | Verdict |
|---|---|
| `test_ties.py` | Stricter: the printed sign must be refused |
| `ServedRangesTest` | As strict. One damaged copy is now mended, so it damages both, and then tries one alone |
| `CoordinatorNodeTest` | As strict. It runs no site, so it gives the consent that a first election now needs |
| K11's marked test | The new one asks for a refusal where some order of the rows really differs. The old one's value came from no order |
| `AppendTest` | It had appended 60 rows that were already served, and now says so by the flag |
| `test_builtins.py` | **Weaker by one case:** a variance whose weights total under 1 is NaN, where SystemDS's is negative. `meanings.dml` asserts the NaN |
| `LibraryDifferencesTest` | **Weaker:** it accepts one more named refusal, so fewer of its drawn calls may be compared |
| `NewLedgerTest`, `OldLedgerTest`, `CoincidingGroupsTest`, `OldVersionsTest` | Not read |
