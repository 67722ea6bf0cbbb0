# Room in a descent's proof

Component: accuracy. Status: current.

**The problem.** One of 80 descents was stepped at 2.1 million rows ([5006](5006-where-the-time-goes.md)). That job was not run again. With a momentum of 0.9, which the mix can draw, one of eight was stepped on 54,600 rows:
logarithms without an intercept, whose coefficients have a length of only 0.15. Its forecast was 7.7e-10, **so it was tried, and then both passes were too wide.**

| The bound on one gradient, in 1e-9 | Scores | The sites' shortcut | Sums | Means and logarithms |
|---|---|---|---|---|
| In the forecast | 3.2 | 0.2 | 9.2 | 25 |
| In both passes | 3.3 | 3.8 | 16 | 25 |
| In the forecast now, and in the second pass | 2.4 | 0.2 | 6.3 | 13 |

- **The second pass was said to spare nothing, but kept the shortcut** at its least setting, which doubles the bound on the sums. It now takes none, so a forecast within the tolerance can be met. That pass costs more, and far less than 300.
- **A logarithm was allowed four places,** as any function, once in the cell and once in its mean. The proof is against exact arithmetic, and Java specifies one.
- **Sums were bounded as if each residual were 1.** The bound on the residuals' size was there already.

At the corner of the mix, with a step of 0.07 and a momentum of 0.9, three such jobs have forecasts of 3.6e-10, 4.0e-10 and 7.7e-10, and all run ahead. Only the last needs the second pass.
So the worst has a margin of 1.3, and a longer step or more momentum on such columns is still stepped.

**Not done.** A logarithm's error counts twice, though centring takes its mean off. A credit score's errors push along one column, where the curvature would damp them, but that needs a lower bound from the sites.
