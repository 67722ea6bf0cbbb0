# Paths, zeros and recipes that were left unchecked (R7)

Component: accuracy. Status: current.

Below, `d` is zero but for rounding, and `t` is within rounding of it.

| How it showed | Cause | Fix |
|---|---|---|
| `for (i in 1:12) if (d == t) k = k + 1`, then `k == 12`, was returned | Of 4,096 paths, 31 were followed | Each path has a checksum of the ranges that each instruction was given (`Operands`). If an other arm changes one by more than rounding, every path is followed or the job is refused. Otherwise one more path takes every other arm |
| `atan(1 / (0 * (d - t)))` was returned | A range takes 0 and -0 for one value | A central zero whose sign rounding decides is followed to a division by it, which then stands for anything (`LooseZeros`) |
| A recipe that the sites did not check was trusted | An approval did not admit the check, or there was no room for it | The job gets the thorough check |

Refusing whenever paths are left out would refuse a bisection, and a loop that clamps each cell of a correlation matrix. Their arms change nothing but last places, so they are still returned.
Instructions that were run on a wrong guess at a branch are kept out of the checksums, or those two scripts would differ from path to path.

**Test.** `LateTiesTest`.

**Cost.** A script with over four undecided branches is refused if their arms change a later value, even if its outputs would not have changed. A job with an unchecked recipe takes about twice its round trips.

## What remains

- What an arm changes may be used only inside such arms, and matter on some combinations but not on all arms at once. Only following every path would show that.
- The sign of a zero in the rows, which [`1251`](1251-the-sign-of-a-zero-in-the-rows.md) has since fixed.
- The thorough check is a sample too. Refusing instead would fail a job for its approval's age or for its size, though nothing suggests that it is unstable. A job whose aggregates do not fit the history gets no further runs, since it has the least room for them.

[1285](1285-a-count-kept-in-the-other-arms.md) has since narrowed the first.
