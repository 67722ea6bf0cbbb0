# Where a joined fit waited

Component: joins. Status: current.

**Problem.** A fit of 21+10 columns took 2.28 times its wire time ([7502](7502-the-first-timing-of-a-joined-fit.md)).

**How it was found.** The boundary log's times give each pass's phases. Lenders of 300,000 and 20,000 rows, a partner and a dealer ran at 80 ms and 1 Gbps, on four hyperthreads of a busy machine.
A gradient's rows took 1.5 s however the machine was loaded: three blocks of 4,096 rows were under way, which is 300 Mbps. None of 7502's three suspects was the largest.

Each line is one run, and adds to the one above. The first had the flight recorder on.

| Change | Passes | Their seconds | The whole fit |
|---|---|---|---|
| Before | 17 | 63.7 | 86.7 |
| Blocks sized by the lender's share of the rows, from 1,024 to 10,240 | 17 | 45.5 | 73.5 |
| A Hessian's pass has 24 columns, not 8. The search resumes from its last gradient | 13 | 36.4 | 64.4 |
| The dealer is dialled while the pass is certified, and short swaps cross. The throttle. The lenders' fit | 13 | 32.3 | 60.3 |

- **Blocks.** Larger blocks for all would not fit: 14 passes already asked for 215 MB at the partner, which has at most 212 (derived). By shares they ask for about 130 MB.
- **Dialling and swaps** took the time before a pass's first block from 0.74 to 0.46 s. A connection to the partner that lasts would save 0.18 s more. It was left, since a cut link would then be found after 60 s and not 15.
- **The throttle** rested each thread 15 times its work, so one thread at a site of 16 cores got a 256th of them. Now the busy threads share the sixteenth, and a try's own scan counts as no other job's. Its gain was not measured: with two lenders and short jobs that scan nothing, it seldom rests.
- **A Hessian of 24 columns** may need 48 unspent tickets, so after more than 16 gradients it can cost a second stream.

## Fewer gradients

The search was copied to NumPy, on 100,000 generated rows. These are the gradients of the first descent, with X'Z known. The tape is clipped at 1%.

| | Dense 21+10 | Dense 361+40 | Tape 8+5 | Tape 21+10 | Tape 100+40 |
|---|---|---|---|---|---|
| BFGS from the intercept | 13 | 14 | 19 | 28 | 33 |
| Rescaled at each step | 15 | 14 | 20 | 29 | 33 |
| Anderson's mixing on top | 12 | 13 | 18 | 27 | 32 |
| After three Newton steps on the lenders' columns | 11 | 9 | 9 | 12 | 22 |
| After BFGS on the lenders' columns, to 1e-3 | 11 | 11 | 13 | 22 | 28 |
| **The same, to 1e-11** | 11 | 12 | 9 | 14 | 25 |

Newton's steps would give the coordinator a Hessian of centred columns, in which no site sees a rare cell, and approvals would not cover it. The lenders' gradient is a fragment that they judge in every pass anyway.
It costs 11 to 37 single round trips. With the cover's noise and both descents, on 210,000 rows, the tape's 21+10 took 23 gradients in place of 37, or 38 in place of 61 unclipped, at the same drift. On the uniform columns of the timed runs it saved none.

`bench logit --book tape --rows 210000 --columns 21+10` ends in `NUMERICALLY_UNSTABLE`, with a drift of 4.7e-10. The sites clip few of those columns there. Unclipped, both searches drift by 5e-11 to 3e-10 in NumPy, where 3e-11 would pass.

## Wide tables

With 361+40 columns a pass cost the lender 33 ns a cell on one thread: 10 for the survey, 6 for the scores and 13 for the product. Half of all that was reading. The product now has a thread of its own, and three loops are tighter.
**361+40 will miss its 130 s.** Without standard errors `fitLogit` has no X'Z, and the dense book then needs 42 gradients for the first descent, not 12. X'Z as a masked product would cost 97 s of the partner's link, and saves the tape only two. It was left out. X'Z from the smallest lenders alone would cost 8 s, and is the next thing to try.

## Private linking has no plain gain

A multiplication takes 85 µs and the map to the curve 116, with or without a site's compiler flags. A borrower needs four and two, so 2.1 million take 75 s on 16 whole cores (derived).
Leaving out the map's cofactor and conversions might save an eighth, but changes every stored tag. The multiplications alone are 45 s, so the aim of 60 s needs a faster library.
