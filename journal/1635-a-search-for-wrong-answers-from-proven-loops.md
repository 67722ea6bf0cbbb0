# A search for wrong answers from proven loops

Component: accuracy. Status: record.

**Problem.** Two earlier shortcuts for loops returned wrong answers. This one rests on a proof, so the proof and its code were read line by line, and then fuzzed.

## What reading found

The energy recursions, the defects and the identities of `ScoreTerm` were derived again, and held. Every fault lay where the proof meets the rest of the engine.

| Fault | Cause | Cure |
|---|---|---|
| After `X = X * m`, an unmasked loss was off by 52% | The cohort came from the gradient, to which a row of zeros adds nothing. It adds log 2 to a loss | A loss is covered only if its weight alone gives the cohort |
| `mean(u * (3 + gap * 1e9))` was vouched for, where `gap` is the error of a sum of stored tenths | No perturbed run moves a sum that comes out whole. The usual check then asks the sites, and the proof left that step out | `MeasuredAggregates` takes it too |
| A path of zeros would fail the job, and so would a narrower design that only true values reach | An unchecked exception from the skeleton or the guess | Both are stepped |
| A short `while` after the fit did not end in 35 s | It spun on made-up values, towards the limit of 50 million operations | A try has a rehearsal's 400,000 |

For whole sums there were three options. Always asking the sites adds a pass to every standardized fit with a dummy. A second replay of the whole proof is nearest to the usual check, but repeats the loop.
Replaying only the aggregates beside the loop is cheap, and asks the sites only if a whole sum's error would widen a later aggregate. That was chosen.

## What fuzzing found

`descents.py` draws a design, a cohort, a spelling, a rule, a step, a test and outputs. Of 2,702 scripts, 924 ran ahead and 120 were stepped under a proof. None was wrong, or further from extended precision than its bound.
Those ran before the cure for whole sums. After it, 2,600 more from seed 10000 had 1,195 that ran ahead, with no finding. Both searches came before [1645](1645-where-a-lenders-time-goes.md) changed the kernels. A last one at `9b46e311`, of 2,000 from seed 20000, had 903 that ran ahead, and no finding either.

Of the last 1,408, 654 ran ahead and 60 were stepped under a proof. The usual reasons for the rest: a step that no proof covers or a failure (118), a loss over other rows (117), rounding alone too wide (112), a refusal (92), and another update rule (65).

The tally of reasons showed one costly miss. With `X` and `y` in two datasets, `y * log(p) + ...` was always stepped, since its cohort named the other dataset. The unit tests had one table.

The fuzzer did not find the wrong loss in its first 300 scripts, though it draws that case. Only 35 of those ran ahead, so choices that are mostly stepped are now drawn less often.

These ordinary scripts are still stepped: a written Brier score; `cumsum` of the coefficients; `v = b * v + g` with a step that changes; the square of a standardized column; and some starts with a rounded intercept beside zeros.

## Public credit data

30,000 resampled rows at three sites, standardized, with cells up to 27 deviations out, and 300 iterations. Dummies with under 55 rows at some site were dropped, for the gate.

| Round trips | Step 0.1 | Step 0.5 | Momentum 0.5 | Momentum 0.9 | Falls back at the end | No try |
|---|---|---|---|---|---|---|
| `credit_data`, 23 columns | 15 | 17 | 16 | 16 | 322 | 306 |
| `lending_club`, 84 columns | 18 | 24 | 21 | 22 | 325 | 306 |

Errors were 4e-12 to 2e-11, under bounds of 1e-10 to 2e-10. The fall back is the dearest kind: a Brier score that the sites do not confirm, after the whole path. It took 1.4 times the seconds of no try, in one run each on a crowded machine.

**Wrong guess.** I first tried the whole sum on computed columns. The perturbed runs move those, so only stored fractions show it.
