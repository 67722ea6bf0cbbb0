# Campaigns against the proof (R7)

Component: accuracy. Status: record.

These followed [`1070`](1070-a-proof-passes-only-bounded-steps.md), while its fixes were being made.

| What | Result |
|---|---|
| 29,349 random scripts on a value that is only rounding, with a proof asked of each | 11,080 were proved, and none falsely. Two differed from NumPy's interpreter in `as.integer(NaN)`, which is 0 here. That was in a variant that let a proof pass NaN |
| 6,167 such scripts under the whole check | 86 were proved, and none falsely. Of the 3,890 that the perturbed runs vouched for, six depend on [the sign of a zero](0990-false-proofs.md#what-remains) |
| The fuzzer's `scripts`, 2,000 from seed 9100000 | None was wrong. Of 1,558 stable ones, 20 were refused before and 24 after |
| 2,000 more from seed 9102000, with the later fixes to ties in loops | None was wrong. Of 1,625 stable ones, 31 were refused, which is 1.9% |
| Its `loops`, 175 from seed 910000, of which 100 before the fixes | None was wrong, and no stable one was refused |
| 3,000 short scripts on ties | None was wrong. One multiplies two equal solutions, which only the judge rounds apart |

## What remains

`sd(fee) > 0` of a constant column such as 0.1 is returned as false if its sum is whole at every site, though NumPy's spread is often not zero. No perturbed run moves such a sum. It is given a range
(`WholeSums`), but a later sum of squares takes its own range from the runs, which found none, and a recipe without a jump is not checked at the sites.
This was traced by reading, and no fix has been tried. One would be to let a zero that no run moved stand for anything, if its recipe has a broadcast value with a range.
[`1252`](1252-what-rests-on-a-whole-sum.md) has since fixed it.
