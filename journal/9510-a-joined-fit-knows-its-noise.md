# A joined fit knows its noise

Component: joins. Status: current.

**Problem.** A joined fit estimated its noise from a few draws of it. By chance that was too low (J11, J12), and as a rule too high: the plainest fit on two columns was refused nine times of nine (ST13).
[8970](8970-a-joined-fit-can-be-returned-wrong.md) proposed the known noise as a floor, and expected more refusals.

**What was built.** Each share states its cover's size, which the coordinator could already tell within a factor of two. With 1e-12 of a column's norm for the rows' own errors, that gives each cell's variance.

- The coefficients' covariance is the inverse Hessian around those variances. A perturbed run moves by half a deviation along each of its axes, which the check's margin makes 15.
- The gap between the two descents, and the last step, count only beyond four deviations. That is what is left to catch a curvature that was overrated.
- A descent ends when its gradient's mean square is under four variances, and learns nothing from a change under 100. It otherwise goes on to a step of 1e-12, and not 1e-11: that last step had caused ST13.
- A Hessian's cell is treated alike, with its mirror image for the second draw.

**Method.** The driver against `MemoryConsortium`, with the cover of four lenders, on drawn books of 1,200 rows. Each line has 20 books, five draws and three outputs: the slopes, one slope, and the standard errors. The two runs had different books.

| Books | Returned of 300, before | After | Passes for the slopes, before | After |
|---|---|---|---|---|
| Two or three plain columns | 278 | 300 | 14.7 | 15.6 |
| Twelve columns | 300 | 300 | 20.1 | 20.3 |
| A rare flag | 289 | 300 | 13.8 | 15.4 |
| Steep slopes | 196 | 200 | 29.5 | 27.9 |
| Far outliers | 125 | 121 | 17.5 | 16.0 |
| Long tails that nearly repeat | 3 | 33 | | |
| Near copies | 8, of which two over their stated error and one over 1e-9 | 0 | | |

Afterwards no result was over a quarter of its stated error. On a cluster, ST13's three fits state 5e-11.

Near copies pass only with less noise, so 3,780 fresh draws had 3% of it. Of the 3,499 that were returned none was over 1e-9, and the worst was 1.7e-10. **One was over its stated error, by nine times.** Its output was one slope, and a joined fit gets one perturbed run, whose moves along two axes can cancel.
That is the check's own unlucky draw, and remains. With the noise five times what the sites state, 6 of 1,760 were over their stated error, by up to 2.3 times, and none over 1e-9.

**A wrong guess.** Counting half of the last step, as before, left three of about 3,500 over their stated error, near 1e-12. It now counts in full.

**The cover was not lowered.** It is some ten times one row's worst error, and a quarter of it would let whoever sees many gradients need a sixteenth as many to pick out a row. A tenth point of interpolation would lower both, for about 11 more bytes a row in each gradient.
That was not built or measured, and needs the search of last digits to be run again. So J10 stays, and so do two bureau texts whose gaps are the same rows (ST13).
