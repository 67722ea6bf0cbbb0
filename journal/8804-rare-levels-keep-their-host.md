# Rare levels keep their host

Component: disclosure. Status: current.

[8001](8001-rare-levels-have-one-host.md) gave rare levels another common level to join, so that two large levels would no longer share a bin. [8900](8900-a-check-of-segments-and-bands.md) then showed the price, as X20:
a sum by level from 0.3.0, less the same sum after the upgrade, gives a rare level's one borrower exactly.

| Option | |
|---|---|
| Keep the new pools, with an upgrade step | A leak under default settings, for any owner who skips the step |
| The new pools only in versions that are published after the upgrade | It would give both. But each version would have to store its rule, and views that wait would need it too. There was no time to try to break that |
| **Take the new pools out again** | Chosen. A coarse bin is seen by the modeller, and has a remedy. A leak is neither |

So X20 is closed, and its test passes. C48 is again the whole bug of [7950](7950-honest-work-after-the-new-rules.md): `mortgage` and `rent` can share a bin. The second option is the way to mend it.

**What it cost.** With that coarser bin, the estimated loss at the lowest cut-off in `test_rolling_review.py` is 5.2% too low, where its test asks for 5%. The limit was kept, and that one line is now the known issue E83.
In `test_rolling_segments.py` that bin holds 88% of a month, so `monitor` refuses the column's index. That check is now a test of C48.
