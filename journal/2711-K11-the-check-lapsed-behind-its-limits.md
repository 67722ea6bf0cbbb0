# K11: behind its limits the check was weaker, and did not say so

Component: accuracy. Status: current.

**Found by** a model's reading of the manual's limits. [E2](2102-E2-past-its-limits-the-range-check-is-off.md) mended most of them, and let amplified runs stand in where no site checks a recipe.

**How it showed.** That stand-in is not as strong. Twenty-one uses of a difference that cancels in the rows were all refused by the sites' check. With sites that refuse to check, 14 were returned, such as `0 / gap` and `abs(gap) < 1e-17`. A recipe that is too long or [too heavy](2802-a-check-too-heavy-to-send-ended-the-job.md) takes the same path.

**Cause.** An amplified pair crosses a threshold, but passes over a window that only a few roundings meet.

**Fix.**

| Limit | Before | Now |
|---|---|---|
| A recipe of over 1,024 operators | amplified runs | `NarrowWindows` looks for poles, tests for zero, close thresholds and magnified differences. The sites check such a recipe, up to 16,384 operators |
| One that is longer, too heavy, or refused, as by an older approval | amplified runs | with such a step, the job fails and names the limit, if the aggregate matters |
| Chaos in over 65,536 cells | not watched | 2 million are watched. Beyond that, or 4,096 operations or swinging cells, the job gets the eight runs that chaos would have brought |
| A close call after a test's 1,024th turn, in a long job | not seen, though a loop's last turn is the one that matters | all are noted, and count as the job's memory |
| An aggregate after 32 of its kind | not measured, so a sum that is only rounding passed for one with 14 digits | small ones are measured in up to 2,048 turns |

A replay that ends early (K22) and a whole sum in a late turn were read again. Each is already `Unchecked` or in doubt, and has a test.

**Considered, and not built.** Failing every job with a recipe that no site checks. That would end each logistic fit under an older approval, and each loop that carries its scores for 300 turns. A long check in every turn: its cost grows with the square of the turns.

**What remains.** No window is sought in a recipe that rests on an earlier turn of its loop: `BehindLimitsTest.aWindowInALongRecipeThatALoopCarriesIsRefused` is expected to fail. `NarrowWindows` goes by a recipe's form, and is no proof. Beyond 16,384 cells and 32 turns of one kind, an aggregate is still not measured.

**Cost.** A job that divides by a rounded difference now fails under an approval that does not admit its check. A site reads checks of 16,384 steps, in place of 1,024.

**Test.** `BehindLimitsTest` puts the scripts that must be refused, now with eight windows, behind five limits, and with `-Dall=true` behind three slow ones too. Behind those three every fifth script was run, and 32 of 33 jobs were refused. The other tests a mean for 3e-16. It was checked, but its measured range there ends at 2.4e-16, so that case fails with `-Dall=true`. `CentralRoundingTest` and `LateSignsTest` have the chaos and the close call.
