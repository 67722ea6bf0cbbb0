# A fill by comparisons is a filter

Component: library. Status: current.

Withdraws the fill of [1453](1453-a-few-zeros-under-a-logarithm.md).

**Question.** The gate refuses `replace(target = v, pattern = NaN, ...)` where an expression has 1 to 49 gaps. The client wrote the same fill as
`ifelse(v > f, v, ifelse(v < f, v, f))`, which passes. Is that a gap in rule 5?

**It is.** On a cluster of two sites, three borrowers had a balance above `top`, and their ages add up to 161. With `v = age + 0 * sqrt(top - balance)`:

| Summed | The sum of all ages, less this |
|---|---|
| `age * (balance <= top)`, or `replace` on `v` | refused |
| the client's spelling, with the fills 0 and 1, which lie below every age | 161 and 158 |
| the same with the fills 40 and 41, near the median | 41 and 38 |
| `ifelse(v > 40, v, ifelse(v <= 40, v, 0))` | 161 |

So an analyst gets the number of any few rows, and any sum over them. [0182](0182-seams-and-the-secret-count-reviewed.md) knew of the second line, and `docs/security.md` lists it under "A clamp".

**The first guess** was that the proof in `Piecewise` is the cause, since it never puts NaN for its subject. That explains only the second line. In the last two, each condition
takes about half of the rows, and needs no exemption. The few rows are those that fail both.

| Option | Verdict |
|---|---|
| Exempt a joint only if it keeps NaN | refuses an honest `ifelse(z > c, z, c)` with few rows on one side, and leaves the last two lines. Not built |
| Judge the gaps of every compared value as a filter | refuses every histogram of an expression with a few gaps. And `max(age + 1e-300 * log(income), 1)` picked out three rows with no gap and no comparison. Not built |
| Leave the gate, and take the client off that spelling | chosen |

**Why not keep it for a learned median.** Any known fill picks out the rows. And the limit did not hold: a model that was fitted with `impute=0` on a cohort
with no gaps was then validated on one with three. A site's refusal should not be undone by the project's own tool.

**Now** the client fills with `replace` again. It probes that very fill, in a fit and before it measures a model at the sites, and names the cause and two remedies. Asking the sites also
lets `impute=0` work on `x - 1`, whose gaps they take for those of the stored column. `log(Income)` with three zeros still fits if it has other gaps, and can always be binned.

**Tests.** The last three in `test_binning.py`.
