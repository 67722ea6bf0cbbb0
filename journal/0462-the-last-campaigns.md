# The last campaigns

Component: accuracy. Status: record.

**Problem.** The accuracy check and the bound of predicted loops had both changed since the last full campaigns (`0201`). These ran on `6f30a8a8`, on seeds that nobody had seen.

| `python3 -m verification.differential` | Returned | Predicted | Wrong | Stable ones refused |
|---|---|---|---|---|
| `scripts --count 100000 --first 4000000` | 82,463 | | **6** | 835 of 80,531: **1.04%** |
| `loops --count 2000 --first 700000` | 1,509 | 461 | 0 | 7 of 1,487 |
| `loops --force loops=predict`: 2,500 from 620,000, 2,100 from 710,000 and 400 from 7,510,000 | 3,755 | 1,283 | **1** | 37 of 3,731 |
| `joins --count 2000 --first 10000` | 693 | | 0 | 243 of 917 (`0460`) |

The aims were no wrong answer, and under 1% refused. Both are missed. `0410` has 4,000 more scripts and 500 more loops, with none wrong.

Both case files found nothing on ten seeds each. But only the default seed of `large_steps.py`, which was one of the ten, had any run refused: 50 of its 120.

## The wrong answers

None is mended. They were read, and not traced, so the causes are guesses.

| Seed | What decides the result | Probably missed because |
|---|---|---|
| 4037595 | a small eigenvalue of a badly scaled X'X, beneath `max(..., 0.5)` | only a single number's clamp at zero is judged (`0330`) |
| 4049099 | `ceil` of a coefficient that should be zero | every run fell on one side |
| 4058040 | the gap between a column and itself divided by a mean that should be one | that mean came out exact |
| 4093992 | `cor(x) %% 0.1`, of a single column | the correlation stayed on one side of 1 |
| 4022286, 4022570 | a division by zero within rows; NumPy's result is not finite | not known |
| loop 711020, which was stepped | a Barzilai-Borwein step after convergence, which is 0 / 0 in NumPy | no run here landed on the exact zero |

Of earlier campaigns, 3213487, 3639787 and 3675443 were still wrong when last tried, a few commits before.

**What this says.** Mending each trace took the rate from 13 in 100,000 to between 1 and 8, and it has stayed there for several campaigns. Every mend adds a sign of luck to look for, and the fuzzer then finds
another. Random perturbation cannot end that. Interval arithmetic at the centre, for scripts without a long loop, needs no luck for the central ones among these, and is the next thing to try.
