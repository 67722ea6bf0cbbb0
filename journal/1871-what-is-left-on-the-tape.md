# What is left on the tape

Component: benchmark. Status: superseded by [6002](6002-where-the-time-goes.md).

After [1870](1870-each-job-keeps-its-computed-gram.md), the tape's 200 jobs were put to one lender of 48,000 rows, and stopped at 240 s. By then all 40 PCAs, 79 of 80 descents and 50 of 80 CGs had completed.
Of the other CGs, 23 were still making round trips without passes. Seven, and the last descent, were making a pass in each turn.

## Descents without an intercept

The logarithm of a credit score has a mean of some 80 deviations. The proof allows a mean about 160 last places: 32 times what the perturbed runs move it by. With no intercept to take that up, it gave each gradient
an error of 6.5e-12, where all else gave 4e-13. So the cause is not the momentum, which only multiplies it. One such job had a forecast of 1.4e-9, was stepped twice, and was refused after 610 passes.

| Option | |
|---|---|
| **Bound the mean residual by 1/2 and a quarter of the mean score, and not by 1** | It follows from the bounds that the proof has. For that job the factor is 0.67 |
| Allow a mean of positive terms only 36 places | It would gain 4.5 times, but narrows what the proof assumes of its inputs |
| Use the curvature along those few columns | It needs a lower bound from the sites, and a new energy |

With the first, the widest forecasts of the 80 were 1.07e-9, 6.9e-10 and 6.3e-10. So one is still stepped.

## CG that carries its residual

Seven of the 16 such jobs fell back to passes. They take the gradient anew from the residual, and wait for it to fall by 13 digits. In the three that were traced, the script's own run got there at the centre.
Five of their six perturbed runs stalled just short, and then diverged, as that form of CG does below its rounding. The check then rightly starts the script again as written.
The first guess, that `LinearForms` took a level near zero for a remnant, was wrong: that rule never fired. Trying the sites' tables before the passes was not built, since it might pass only because less rounding is modelled there.

## Where the time goes

No one thing is left. Of that lender's samples, 16% were in computing the prepared columns, 13% in the descents' paths, 8% in the tables' audits, 7% in decoding, 7% in products from kept tables, 6% in the kernel of X'X and
5% in choosing samples. Some of those overlap. It built 581 tables, since a job on logarithms or means has one for each of three to five runs.

A design that joins two matrices, such as `cbind(log(A), B)`, still has a table between two atoms. Products block by block would mend that, but would release sums that the script never asked for.
