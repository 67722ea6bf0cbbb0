# Three admitted limits of the accuracy check

Component: accuracy. Status: record.

The manual admits three ways to a number that another engine does not give. Each was read again for a fix that is left to try. Nothing new was built for them.

| Limit | Earlier entry | Why no fix is left |
|---|---|---|
| The check samples roundings, and a draw may be unlucky | [0862](0862-what-the-check-can-still-miss.md) | Only a bound ends it. A prototype that demanded one refused 7 of 54 ordinary jobs. The sites' own errors were the part that no draw could show, and [9000](9000-keep-the-digits-or-state-the-loss.md) mends those |
| An expression that no site checks, or a late iteration | [0862](0862-what-the-check-can-still-miss.md) | Such a job could only be refused for its size, or take a slow pass in every turn of each loop with a clamp. That is a price and not an impossibility: nobody has built it and measured it |
| A chaotic loop that nearly always picks one result | [5000](5000-a-second-reading-of-K11-R7-R10.md) | n runs all miss a result of probability p, and another engine meets it, with probability p (1 - p)^n, which no n makes zero. To refuse whenever runs part refuses conjugate gradient |
| A test of mere rounding for one particular value | [5000](5000-a-second-reading-of-K11-R7-R10.md) | The answer is that of exact arithmetic, which the promise allows. Engines in doubles do not agree on another |
| A small fraction beside large ones | [5503](5503-K12-printing-only-checked-digits.md) | The result is within its stated error by the norm. Nothing tells such a cell from a coefficient that is zero, so a test of each cell would refuse ordinary fits |

So the first, third, fourth and fifth cannot be mended without refusing honest work, or are right by the promise. The second has an untried and costly remedy, and no script is known that it would mend:
`test_ties.py` holds scripts with a clamp or a pole in a late turn to exact arithmetic or NumPy.
