# A second reading of the remaining changed tests

Component: testing. Status: record.

[3500](3500-a-second-reading-of-loosened-tests.md) left seven files unread that had lost lines since `5d4a73b1`. A model that wrote none of those changes read them at `8ef57f86`. Nothing was planted.

| File | Verdict |
|---|---|
| `RecoveryGuardTest` | Stricter. L15's mark is gone, its assertion is the same, and the restart must now wait for both peers |
| `DroppedRowsTest` | Stricter. One dropped row or a lost column needs the flag, where a tenth passed |
| `DamagedArchiveTest` | As strict. There are two copies now, so it damages both before it expects the same refusal. With one damaged, rule 7 must still refuse |
| `AppendTest` | As strict. Labels that repeat an earlier month's were added on a guess, which was I3. They now need the owner's word, and the datasets still end with equal rows |
| `known/test_privacy.py` | Stricter. S5's three tests are in `privacy/test_members.py` with the same books. The first run must be refused by a named rule, under three plans, so there is no second answer to subtract |
| `test_library_answers.py` | As strict on leaks. A merge or a fixed fill that was silent must now be refused, and then asked for. `assets` was a near copy of `savings`, which the rule for coinciding columns refuses |
| `test_library_parts.py` | Stricter: 50 rows for 3 or 10. **Its segment grew tenfold and its append from 60 rows to 1,000,** since smaller ones no longer get several bins. That is a cost of the rule |

H12's marked test ran nothing: it only named the scenario. Deleting it lost no check, but [one passing run](2806-H12-short-jobs-in-an-outage.md) is all that shows H12 to be gone.
