# What SystemDS really does

Component: language. Status: current.

**Problem.** DML has no specification that settles its corners, and a wrong guess is a silently wrong answer.

**Method.** Small expressions were run in SystemDS 3.3.0 on Java 17: about 60 before the interpreter was written,
and 43 afterwards in both, side by side. Six of the 43 were lost to two crashes in SystemDS.

**Facts that were not obvious.** A line break never ends a statement. `2^3` is a double and `2*3` an integer. `1:0` counts
down. `rowIndexMax` takes the last of equal cells. `table` rounds codes down, and fails on a code below 1. The last
is checked at the sites too, by counting such codes: otherwise a label of 0 and 1 would lose its zeros unnoticed.

**Wrong guesses, now fixed.**
- `quantile` never averages two values. Only `median` does.
- `seq(0, 0.3, 0.1)` stops at 0.2. We had added slack, as R does. Eleven further ranges now agree in length.

**Differences that stay.** SystemDS skips zeros, so 0 times NaN is sometimes 0. Its `%%` with a negative divisor has
the other sign, and `5 %% 0` is 0. It gave 0 for `x & 1` with a positive x, and ran no iteration of
`for (i in seq(1, 2, 0.5))`. Its `lm`, `lmDS` and `lmCG` agree with ours to the eight decimals printed.

**Damaged scripts.** 150,000 mutants of the test cases were compiled, rehearsed, run and compared with the pooled
run. None crashed or gave a different result. Two showed that `table(1, codes)` ran at the sites but not centrally,
which is fixed. Nine failed only when pooled, with a singular system or a huge sequence: the pooled run computes at once
what the federated run may never need.
