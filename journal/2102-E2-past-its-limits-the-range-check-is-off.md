# E2: past its limits the range check was off, and the job completed

Component: accuracy. Status: current.

**Found by** an independent model-run test of long fits. The limits were documented, but no wrong answer had been shown.

**How it showed.** After 26 Hessians of 400 columns, `sum(fee >= mean(fee))` of a flat fee was 3,000 where NumPy has 0. After 1,024 whole sums, a branch on a balanced ledger was answered. Alone, both are refused.

**Cause.** A replay that ended early gave an empty result, which its caller took for "no objection". Other limits ended alike.

**Fix.** Most limits were taken out. What is left has a type: `UnfinishedReplay` is a checked exception, and becomes `AccuracyVerdict.Unchecked`, which holds no result.

| Before | Now |
|---|---|
| The history stopped at 4 million cells | Further aggregates go to a temporary file, or count as the job's memory if that disk is nearly full |
| The replay had a run's limits on memory and work, though ranges take several times as much | It has only the job's limit on memory. If it meets that, the job fails with `LIMIT_EXCEEDED`. Runs and replays that have ended give their memory back |
| An aggregate that was asked twice could come with other bits, and send the replay astray | The run gets the first answer both times |
| Whole sums after the 1,024th, or after a loop's fourth turn, were exact | All are in doubt. Their checks are made only when they are to be asked |
| A whole sum that the sites could not be asked of was exact | It is rounded. Of a product across sites, each side's columns are asked, unless the cell is zero |
| A zero whose terms had cancelled was exact after 32 aggregates of its kind | Later turns share the largest size that any of them was told |
| Close calls were no longer sought after 32,768 comparisons, or noisy cells after a million | Each test and call site is sure of room for its first turns |
| Checks stopped at 2 million cells, loops' results at 65,536, and early answers of perturbed runs at a million | They count as the job's memory |
| A recipe of over 1,024 steps was trusted, without even the thorough check that the manual promised | See below |
| The ranges of cells cut from a row were forgotten after 16,384 | The thorough check follows |

**A recipe that no site checks** (too long, or refused, as by an older approval) cannot be checked in pieces without sites that keep ranges for their rows. Failing all such jobs would refuse every long boosting loop. So the thorough check stands in, with two changes. Its amplified pair also moves each whole sum that is not confirmed. And `UncheckedRecipes` makes an aggregate stand for anything where no run can stand in: a test for equality of a rounded value, a test of or a division by pure rounding, or a kink.

This is a weaker check than the sites', and not a refusal. A pole, or a narrow window, at a difference that cancels only in the rows can still be missed there.

**Tried.** At first only values that are pure rounding at the centre were barred from equality. Eleven scripts such as `fee - mean(fee) == 2 ^ -50` got through. Doubting a zero across sites refused `total > 0` of an empty group, whose weights are fractions. Seed 21 of the fuzzer's `joins` showed it, and such a zero is exact again, as the manual says. Asking the sites again in place of keeping the history was not built: their last bits vary, and the replay finds aggregates by those bits.

**What remains.** [K11](2711-K11-the-check-lapsed-behind-its-limits.md) takes up that weaker check, and the limit on chaos.

**Cost.** A long job is now replayed to its end, and the sites check all the turns that need it. A job whose values fit the heap three times, but not with their ranges, now fails by name. The benchmark's burst was not timed. The fuzzer, from seed 0, gave no wrong answer before or after. These are its stable scripts that were refused:

| Family | Scripts | Before | After |
|---|---|---|---|
| `scripts` | 2,000 | 24 of 1,640 (1.46%) | 24 |
| `loops` | 150 | 2 of 114 | 2 |
| `ties` | 300 | 76 of 162 | 76 |
| `joins` | 150 | 17 of 76 | 18, of which seed 21 has since been returned |

"After" was counted before the changes for 32 aggregates, for close calls and for noisy cells.

**Test.** `BehindLimitsTest` puts the 40 scripts that three suites must refuse behind many whole sums, long recipes and sites that refuse checks, and every fourth behind 4 million cells. Of those 131 jobs 58 completed before, and none does now. An honest fit completes behind each limit. `LateSignsTest` has the close calls and the noisy cells. The three whole scripts that were tried behind those two limits gave no wrong answer before either.
