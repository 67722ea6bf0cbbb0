# A second search for wrong answers

Component: accuracy. Status: record.

**Problem.** [1806](1806-conjugate-gradient-by-its-text.md), [1820](1820-a-scale-only-moves-the-point.md) and [1821](1821-descents-as-people-write-them.md) added shortcuts to loops, where earlier ones had returned wrong answers.
Their code was read, about 110 scripts were aimed at it, and the fuzzer got a family `textbook`.

## A loss printed from the wrong point

`if (loss > 0.55) { print(loss at the averaged coefficients) }` printed a number that was off by 2%. A guess takes the first loss for log 2, so after a warm start it took the other arm.
The script then got the reply of the last point that was evaluated. The proof knew that reply to be worthless, but only an output's radius was heeded.

| Option | |
|---|---|
| Refuse a point beyond the guessed ones | a guess that comes to rest has fewer points than the run. And a point that is merely another would still pass |
| Heed the radii of printed values | they are infinite for all that is only printed of the scores |
| **Count the widest gap as an output's error** | taken. Where the coefficients are written, their bound is about as wide already |

## A cap after conjugate gradient

1806 held that the runs of a singular system end apart, and so get no credit. But their ends are compared as whole vectors. With a zero row, and 1e-20 on the right, one tiny cell rests on the way there, and drifts by 2.5e-4.
The script scales it up and caps it at 1e-6 above the pooled run's value.

| Of 16 books | Refused | Returned the cap |
|---|---|---|
| Known for conjugate gradient | 6 | 10 |
| Not known, or under the rule below | 7 | 9 |

| Option | |
|---|---|
| Compare the ends cell by cell | a script can start that cell at 1, and subtract 1 afterwards |
| Take the shortcut out | it saves about 30 of the leader's CPU seconds in the burst |
| **Allow only plain arithmetic after the loop** | taken. A difference between runs then reaches the output, unless a long chain of products or a huge sum hides it |

**The other nine stay.** They owe nothing to the shortcut. A loop cuts ranges back, and the perturbed runs all end above the cap. Each result had the bits of a pooled run in 1 to 15 of 16 other orders of the rows.
Judging every clamp as a close call, as [one at zero](0330-luck-that-perturbed-runs-shared.md) is, was not tried: by the code it would turn `min(1, limit / norm)` round once the norm is only rounding, and it would miss matrices and rows.
The cure is to widen what leaves a loop by its measured drift.

## What held

The change of variables, the groups of an intercept, the idle clamps and the bound on a held-out loss were derived again. The sigmoid's approximant, the compensated sums and the caches of X'X were only read.
The recognizer of conjugate gradient threw nothing on 23,000 odd loops. 220 scripts that fill and clamp wide tables at ties gave no wrong answer on a cluster.

Of 1,000 `textbook` scripts from seed 30000, 338 ran ahead, and none failed or was over 1e-9 from NumPy. Seed 30700 was 2.1e-9 from extended precision, under a bound of 5e-10, and 7e-13 from NumPy.
It takes `log(1 - p)` at scores beyond 16, so the sites' ranges bound it, and they hold what engines give. The manual had claimed exact arithmetic there too. It no longer does, and the family holds a last loss to its bound from either.

**Slow, and left.** `print(sd(p))` in each of 60 turns runs ahead in 72 round trips, since each deviation is asked early about a made-up mean. A loop that tests its loss before its first gradient is stepped.
