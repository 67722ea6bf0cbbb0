# K11: the range of a cancelled mean

Component: accuracy. Status: current.

**Found by** following up [3201](3201-K11-windows-in-carried-recipes.md), which blamed a long job's further runs for a missed test of `mean(k * (x - mean(x))) == 3e-16`. It is still open, and that cause was wrong.

**What failed.** The margin was kept wherever a limit had forced more runs. The test still failed, because no limit had: the short and the long job both compare four runs. Their ranges ended at 3.6e-16 and 2.4e-16,
by the luck of the draw, and 3e-16 lay between. Of 5,000 orders of those rows, the furthest gave 3.1e-17. The change was taken out.

**What is open.** The test was then run for values that a plain sum does give.

| The value that is tested for | Missed, of 300 short jobs | Of 20 long ones |
|---|---|---|
| The furthest in 200 random orders of the rows | 26 | 0 |
| That of the sorted rows | 107 | 1 |

So length is not the cause. In the books that were traced, the perturbed runs moved the cancelled sum by as little as 2e-18, far less than another order of its terms does, and the range is 32 times that.
A missed job takes the two sides for unequal, as exact arithmetic does. A wider range for sums that are only rounding is what refused 27 of 42 exact fits before, so it was not tried again.

**Test.** `UnfollowedTiesTest.aTestForWhatAnotherOrderOfTheRowsGivesIsRefused` is expected to fail. It replaces the one in `BehindLimitsTest`, which asked for a value that no order gave.
