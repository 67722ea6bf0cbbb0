# A second reading of the changes to the accuracy check

Component: accuracy. Status: record.

**The problem.** Entries 5001 to 5003 and 5500 to 5503 change what is computed, proved, admitted and printed. A reader who had written none of it tried to get a wrong answer through each.
All runs were in one process, on books of 1,200 rows, against the pooled run or exact arithmetic. Each carried product was also run with the carrying switched off.

## Found

**K19's rule gave wrong slopes for large whole numbers. Mended.** Two times in microseconds since 1970, of which one is later by 1 in half the rows, miss their relation by less than 2^-50 of the terms.
A ridge returned slopes of 6.4e-14 with an estimated error of 2.7e-14, where exact arithmetic has -0.986 and 0.986. Whole numbers add up exactly below 2^53, so there a miss of 1 now counts.
That fit is refused, and equal times still share their slope. The cost: fractions whose terms reach 2^52 can miss by 1 through rounding, and are then fitted as stored.

**The same times in seconds still give wrong slopes:** 6.4e-8, for -1.4e-4 and 1.4e-4. A microsecond is four last places there, and no size tells that from the rounding of a total.
A narrower allowance only moves the band, as 5500 says. A rule that closes it would ask whether the remainder is related to the label by more than chance. That was not built, and K19 has a row again.

**Conjugate gradients with a fixed count fall back to passes more often (K55).** The answers are right.

| On 4 columns | Books that fell back, without carrying | With it |
|---|---|---|
| A ridge, 12 iterations | 6 of 12 | 12 of 12, in 32 to 34 round trips where 4 do |
| The same, 6 iterations | 0 of 3 | 1 of 3 |
| The same, stopped at a tolerance | 0 of 3 | 0 of 3 |
| Steepest descent, 30 iterations | 2 of 10 | 4 of 10 |

I guessed that the carried gradient reaches exactly zero and makes a NaN. A test for zero in the script did not help, and the cause was not traced.
To take the product anew once its updates are near rounding might mend it, but might also bring back the stall of 5001, and I could not run the tape.

**Like updates round alike, and the check draws them apart. Not changed.** With an update under half a last place in each turn, the carried product's error grows with the turns, and its estimate with their root.
After 12,000 turns they were 1.1e-12 and 8e-12. Carrying what each addition loses made the error 2e-16. It was left out, since the estimate held and it would change the bits of every such solver.

## Tried, and held

- **Carried products,** about 30 scripts: descents of up to 400 turns past convergence, with weights, changing masks and two labels; updates of 1e4 to 1e20 that cancel; whole numbers; NaN; a residual less itself;
  several products and three loops at one call site. No result was beyond its estimate, and none was refused that passed without carrying. Carried scores have an estimate 100 times larger, at 2e-12. Most of the cancelling scripts gave the same figures both ways, so a guard probably sent them to the rows.
- **Printed digits,** a dozen scripts: formats, lists, strings in strings, comparisons of text, and branches at ties and poles. No wrong digit stood in an unmarked line. A number in a string that `%.9s` or `%S` changes keeps all its digits, behind the line's `?`.
  `print(ifelse(d > 0, 'up', 'down'))` at a tie is refused, and not marked.
- **A2:** two scripts that clamp a chaotic result which is fed back were both refused.

## Only read

- **`PlainSumErrors`.** The site takes each product that the planner notes by `addCompensated` or `ExactSum`, and subtracts a shift from each cell before it adds. One premise is weak:
  where terms of mixed sign have errors of their own and cancel by under five times, their size is inferred from the perturbed runs. The margin on those errors is then two or three, and not 32. They are a few last places of a mean.
- **`PossiblePaths`.** The wider path is of the same model, and its weight is bound. Beside the score's limit that 5003 names, its bare refusal tells whether any label outside the cohort is not between 0 and 1, or is not 0 or 1. Those are two fixed bits of a site.

**Not tried:** replays after a failure, kept X'X at the sites, `lapply`, and any proof or approval on real sites.

## The replaced tests

| Test | Verdict |
|---|---|
| `PrintedDigitsTest` | It had dropped two kinds of case, a nearly singular solution and a share with ties, or asked only that they print something. Both now have their digits checked |
| The small cell | As strict as the promise: the estimate is asserted, and the cell alone is refused |
| K11 and R7 | As strict as the promise. Both would also pass if everything were refused |
| R10 | Stricter than before: the same data and refusal, on real sites, in four spellings |
| `test_slopes.py` | Strict, since each permitted refusal is followed by a fit that must pass. It had no columns whose last places matter, which `WholeRelationsTest` adds |
