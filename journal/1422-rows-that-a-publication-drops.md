# A publication counts its rows

Component: store. Status: current.

**Problem.** An owner published February's 400 new loans, and the book went from 20,000 rows to 400. The command exited 0, and said "Replaced: loans". Every later fit was wrong without a sign.

**What to count.**

| Rule | Misses |
|---|---|
| The number of rows falls by over a tenth | a month's rows in place of a month's, and a longer file that lacks the oldest years |
| Over a tenth of the rows changed | nothing, but it refuses every monthly update of balances, so that the flag would become a habit |
| Over a tenth of the keys are gone | only datasets without keys, which fall back on the first rule |

**Decision.** The keys. Both lists of them are already on disk in order, for rule 7, so it takes one merge. The site decides, under the publisher's lock, so both commands behave alike, and the flag is covered by the request's proof.
Rule 7 is checked first, since no flag lifts it. An owner who gives the same rows new keys needs the flag too, which is right: their joins would break.

**Other ways to serve far fewer rows.**

| Way | Now |
|---|---|
| An empty file, or only a header | refused, as before, even with the flag |
| A column that is gone or blank, so that fits skip its rows | a warning in the summary. Not refused, since the rows are there and `describe` shows the gaps |
| A restart on a changed `source_dir` | it was never read. A test now says so, and the log gives each dataset's rows at every start |
| Starting anew on an old export, after the mark disk is lost | refused if the state disk's tables with the same columns are all larger by that much. Before, the site also deleted them |
| Nine percent, many times over | allowed, and shown each time |

In the fourth case the old tables must outlast the refusal. The usual tidying after a failed publication would have deleted them, and a supervisor's second try would have gone through.

**Still open.** A site that loses both disks has nothing to compare with. The ledger knows its last row counts, but no check uses them.

**Tests.** `DroppedRowsTest`, and `test_data_files.py` for both commands.
