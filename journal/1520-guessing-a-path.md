# Guess a descent's path: which points to ask for, and when to stop

Component: accuracy. Status: current.

**Problem.** A loop that runs ahead needs its whole path, to about ten digits, before the sites evaluate it. The guess was half of the
sites' remaining work, and heavy ball was the worst: a NumPy model took 13 to 16 passes and 320 to 460 gradients on 60,000 rows.
The guess is trusted with nothing, so only its cost counts. We kept the design of `0271`: Gaussian rows, and an interpolant over made-up rows.

Cells are passes / gradients, the start included, for 300 steps on 330 generated columns and 240,000 or 600,000 rows.

## The error can be foreseen

A point's novelty, times the error for each unit of novelty that the last pass showed, came within a factor of about 2 of the true error
from the third pass on. So the last pass takes only what the target needs, and no pass is spent on confirming. The estimate vouches for nothing.

| NumPy, to 3e-11 of the replayed path | Plain | Heavy ball, 0.85 | Heavy ball, 0.9 |
|---|---|---|---|
| Take the points that most lower the replay's error, until 3% is left | 7 / 39 | 8 / 149 | 8 / 177 |
| The same, until 10% is left | 9 / 39 | 11 / 152 | 11 / 171 |
| **Until 0.3% is left** | 5 / 40 | 7 / 162 | 7 / 181 |
| **Take the most novel points** (3%) | 6 / 35 | 8 / 164 | 8 / 176 |
| 512 made-up rows in place of 1,024 | 7 / 38 | 8 / 158 | 8 / 175 |
| 4,096 | 8 / 44 | 8 / 153 | 8 / 175 |
| Made-up rows of mixed scales | 7 / 40 | 8 / 154 | 8 / 175 |

We had expected deep early passes to be wasted, since the path still moves. They are not: the gradients hardly depend on the schedule,
and the passes do. The cleverer choice of points gained little, and needs further runs of the loop, which is the analyst's own script.

The target is what the proof pays for: the sum of step times miss, over one less the momentum. The loop is a black box, so that factor is
read off the path, as distance moved over the sum of the gradients.

| Java, to 6e-11, means | 20 loops drawn like the burst's | Momentum of 0.85 to 0.9 |
|---|---|---|
| Made-up rows 1.1 times as wide as the real ones | 6.3 / 73 | 8.0 / 191 |
| 1.5 times | 6.1 / 70 | 7.7 / 179 |
| **2.2 times** | 6.1 / 71 | 7.0 / 174 |
| 3 times | 6.0 / 73 | 7.3 / 181 |
| A target of 2.5e-10 | 5.8 / 64 | 7.0 / 159 |
| A target of 1e-12 | 6.9 / 94 | 8.3 / 233 |

Fewer rows are less Gaussian: on 60,000, plain descent took 6 / 54 and heavy ball 9 / 322. The cohort's own moments matter. A loop of
6 / 48 took 8 / 69 with those of all rows, and 24 / 185 with none.

## The centre's cost

The made-up rows are a Hadamard transform, so a point costs 10,000 additions in place of 340,000 products. Their response is
`z / sqrt(pi^2 + z^2)`, because the vector `tanh` changes its last bits once it is compiled. A job takes 0.1 to 0.2 s and allocates 20 to 35 MB.
The first in a JVM takes 0.4 s.

## Giving up

A first rule earned a budget with each digit gained. It gave up on short loops with momentum when they were half done, having wasted up to 26% of
the cost of stepping. Now a guess may spend 10%, and goes on while its recent pace would finish for 60%. Those loops finish, and
unstable ones stop within the 10%. A guess that converges and then stalls can still waste more, and so can the second pass of a very short loop.

## Not built

- The Jacobian's symmetry tells the error only within the path's span, at most a third of the columns. We estimate 5% of the gradients, and did not measure it.
- A pass's points are chosen to be independent, so a skeleton of them should save nothing.
- A ridge as large as 1 hides the step from the path. With momentum of 0.9 the error was then up to 4.6 times the target.
