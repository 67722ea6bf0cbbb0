# K11: windows in carried recipes, and a margin that more runs removed

Component: accuracy. Status: current.

**Found by** the work of [2711](2711-K11-the-check-lapsed-behind-its-limits.md), which left both cases failing.

| How it showed | Cause | Fix | Test in `BehindLimitsTest` |
|---|---|---|---|
| `0 / gap` was returned from a long recipe in a loop | No window was sought in a recipe that rests on an earlier turn | The exception is gone. The sites check it, or the job fails by name | `aWindowInALongRecipeThatALoopCarriesIsRefused` |
| After 33,000 comparisons, a mean that is only rounding could be tested for 3e-16 | Such a cell's range had a margin of 32 only beside one or two runs. A job behind a limit gets more runs, and so had a narrower range | None; the test is marked as expected to fail | `theFurtherRunsOfALongJobNarrowNoRange` |

**What failed.** Keeping the margin for any number of runs mended the second. But 27 of 42 exact fits, such as of `net + 3 * even` on its two columns, were then refused for a branch that rounding decides, where none had been.
The three such fits in the tests passed by luck until other changes came. It was taken out. Left to try: keep the margin only where a limit, and not a drift, is why the job has more runs.

**Cost.** If a loop's recipe grows and has a pole or a window, it is checked in every turn, which takes the square of its turns. Past 16,384 operators, or under an approval that admits no check, such a job fails. Other loops are checked as before.
