# Changed fault tests, read by someone else

Component: testing. Status: record.

**Problem.** A fault test may be replaced only by one as strict, and not on its author's word. These were compared with
`191dab0` by reading. None was run for this entry.

| Change | Verdict |
|---|---|
| `long-chain` (`e066941`) | stricter. A checkpoint's step is allowed in 90 iterations, not 45, and only at the site that lost it. A busy reply is no longer an answer. A step may not begin before the last was whole |
| `late-replies` (`13d4dad`, `70d27b1`) | stricter. Its three rounds are as they were, and a fourth is added. Gauges go unread only when a cut is lifted from a paused site, which cannot answer |
| Clock skew (`defc728`) | as strict. Times feed only the new check of order, and are unchanged in a trial without skews |
| `aShiftDoesNotMakeSparseColumnsDense` | stricter: three shifts for one, and ten shared rows for three, which rule 4 no longer catches. It forbids masked values and no longer every masked line, since the count's indicators must travel |
| `test_partners.py` | one refusal became an answer, rightly: its columns share hundreds of rows, and the answer is checked. One attack that worked became five refusals |
| `TableCopyTest`, now `BlockFileTest` | the old assertion holds only after a first fault. Before one, three new tests require that the reader fails. Rot that comes and goes by itself within one block's scan would now be missed. **So the old design and assertion were restored** (`0167`) |
| The busy site in `StampsTest` (`ce63c86`) | stricter. The site is really full, where its reply was forged. The same sums are required, and now also the reason for the wait, and one answer from each site, all of the first try. A second test is new |
| `RecoveryTest` (`69a59b0`) | as strict. It deletes the one new mark, which fails if the mark is missing, and then requires the same files as before |
| `WorkMemoryTest` (`69a59b0`) | **a little weaker in one line.** Beside full caches the largest step had to fit and leave the spare. Now it may use the spare, as the first in line does when no other large step runs. The promise that it can go ahead is still tested. The random mix takes in the new quota. *A third reading:* the old quota for steps had no spare to leave, so the demand is the same |
| The claim `one-attempt` (`e066941`) | stricter. A step still needs a try that all its sites answered, and a busy reply no longer counts. Lone steps are allowed site by site |

**One weakness.** A skewed reading is known only by its value. In a trial that lasts longer than the skew, a true reading could be
taken for a skewed one. The skews used were two hours, so keep them longer than the trial.
