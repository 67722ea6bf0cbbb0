# Close calls are taken the other way

Component: accuracy. Status: current.

**Problem.** The sweep of seed 28 returned a result 2.4e-9 off (`0100`). Late in conjugate gradient the residual jumps about by
factors of a thousand, differently under each rounding. Now and then it dips under the goal early, and the loop stops short of
where nearly all other runs end. More twins do not help, since each is one more ordinary draw.

**Design.** Every run notes the ratio of the two sides of each scalar comparison (`Comparisons`). One is a *close call* if its
margin is under three times the distance between the script's ratio and a twin's. Two late twins then repeat ordinary ones, and
decide the close calls one way and the other (`Temperament`). Nothing knows which comparison ends a loop.
- A late twin overrules a test at most twice running, since a loop may never get far past its goal.
- It is an extreme and no draw, so its drift counts once, not 30 times.
- It reuses its model's replies, so a loop at the centre costs no round trip. A loop at the sites pays for what differs.
- None is run if the estimated error is under 3% of the tolerance. In a burst of 50 jobs on 200,000 rows the largest was 2.1%.

**How far may a late twin go?** Runs that have drifted wholly apart make every comparison close, so the margin needs a limit.
It was chosen on a model in NumPy: the sweep's conditioned tables on ten seeds, seven stopping rules and 20 shuffles each. Each
pair of shuffles plays script and twin. A returned result counts as wrong by the share of shuffles that are over 1e-9 from it.

| Largest ratio overruled, and the drift's factor | Wrong | Returned, of those that move under 1e-12 | 1e-12 to 1e-11 | 1e-11 to 1e-10 |
|---|---|---|---|---|
| no late twins | 415 | 19,000 | 57,528 | 46,802 |
| 100, once | 22 | 19,000 | 52,884 | 37,920 |
| 100, 30 times | 4.6 | 18,602 | 35,636 | 13,427 |
| 10,000, once | 2.1 | 18,983 | 39,681 | 20,143 |
| 10,000 times the share of the tolerance used, once | 6.6 | 19,000 | 48,559 | 26,139 |
| the same, from 3% of the tolerance and not 1% (**chosen**) | 9.0 | 19,000 | 49,099 | 26,327 |

So a miss is about 45 times rarer, and not impossible. The price is paid by loops that are stopped early and move by 1e-12 or
more: they are refused more often.

**Measured** at `0186938`, with `--sweep 583` on seeds 28, 1 and 4127. No result was wrong, and the worst was 2.9e-10 off. The check
refused none of the 937 jobs that move by under 1e-12. On seed 4127 the gate refused two of them with `TOO_FEW_ROWS`, so that test
fails for this seed. They are logistic descents with a very long step, which a lender took for a filter of a few rows: the
sigmoid was saturated, so its denominator had two values (`0102`). A constant over a vector is now judged only where it weights rows.

**Wrong guesses.**
- *That a limit of 100 would do.* It was built first, and still returned the job. A residual near the goal says little about the error.
- *That the job passed its first check.* On X'X it was refused. The second start, as written and with one twin, let it through.
- *That a test is overruled by count.* A `for` that idles once it is done repeats its last test, and would have woken up again.

**Since.** `0150` found that twins which agree do not prove convergence, and judges more close calls.
