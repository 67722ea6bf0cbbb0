# A compensated mean is good to a few last places

Component: accuracy. Status: current.

**The problem.** A descent without an intercept, on columns whose means are 80 deviations, had a proof that was too wide, and was stepped: 300 passes, or 16 hours each at full size.
Nothing takes up a mean's error there, and the proof allowed it about 160 last places ([1871](1871-what-is-left-on-the-tape.md)).

**Why 160.** A perturbed run moves a plain sum by 3 to 6 places, as another engine's order might, and a range is 32 times what was moved. But a proof bounds the distance from
exact arithmetic, and the sites have long added plain columns with compensation.

| Option | |
|---|---|
| A flat radius of six places | A trial patch. It is false for a mean from X'X or from a product with weights, whose 128-row sums can lean by dozens of places |
| A smaller factor on what was moved | Three times at best, and it would also shrink the allowance for what came before the sum |
| Measure the centred column's mean from the proof's own X'X | It must recognize that the shift is that very mean, in every spelling |
| **Bound forward, only where the sites compensated** (`PlainSumErrors`) | Chosen |

The planner notes which aggregates were answered by one compensated sum. Such a cell is within three places of the sites' parts, plus its terms' own errors, which
`RowErrors` already bounds: four places for a logarithm, and a fill's radius in every row. The terms' size is not known, only the parts'. So a sum that the perturbed runs moved by over
five times the least is taken to have cancelled, and keeps its measured range. Nothing changes for jobs that are stepped.

**What went wrong first.** A column that is filled with its mean has that same mean afterwards, to the bit, but with a wider radius. Reading the first radius marked it as relied on,
and the second then ended the proof. These bounds now read the radii of the moment, which cover the recipe's own values.

## What it gains alone

One lender of 37,800 rows of the tape, seed 61017. The forecast is the proof's width from rounding alone, and over 1e-9 the loop is stepped.

| Job | Before | After |
|---|---|---|
| Logarithms, momentum 0.79 | 3.0e-9, stepped | 4.2e-10; 13 round trips, proven to 6.4e-10, and 6.6e-12 from NumPy |
| Logarithms, momentum 0.57 | 6.9e-10 | 1.4e-10 |
| Mean fills under a mask, momentum 0.75 | 4.0e-10 | 1.1e-10 |
| Mean fills under a mask, no momentum | 7.0e-11 | 2.1e-11 |

That is three to seven times, where the flat radius gave more. A momentum of 0.9 on such columns would still be stepped. The next terms are the sum of the parts, which is taken at up to
twice its size, and the mean residual, which is bounded by 0.67 to 1 and is about 0.47.

**A yardstick's trap.** NumPy's `X.mean(0)` adds rows one by one, and its descents were up to 2.4e-10 from these. With means in extended precision they are within 3e-11.
