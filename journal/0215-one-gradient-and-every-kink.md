# 0215. A smooth loop has one gradient, and a kink is checked at every iterate

Component: accuracy. Status: current.

**Problem.** A reading of `prediction` suggested three ways to a wrong answer. Each was confirmed against NumPy, on three sites with
45,000 rows, of which 1% were in each rare category.

| Loop | Error | Claimed | Cause |
|---|---|---|---|
| A `parfor` over the steps 1 and 24, default plan | 0.43 | 1e-13 | `StabilityCheck` judged a design's first point in each round, and cleared all of them |
| `w = w - 24 * (a - b)` with two gradients, default plan | 1.5 | 3e-14 | Both got the same error and the same greatest curvature, which cancelled |
| `sigmoid(min(z, cap))`, where rare rows pass the cap at 2 iterates of 300, forced | 1.1e-8 | 1.2e-10 | The rows' range was confirmed only at a sample of the iterates |

The first two are chaotic, and should have been refused. Once they were cleared, the Gaussian prior answered their perturbed runs, and
it is tame where rare rows are not. The first needs nothing odd from the analyst: it is a search over step sizes.

**Several gradients.** Two options were weighed, and only the second was built.

- A probe for each fit. That is sound only if no fit's gradient steers another's coefficients, and showing this needs further runs.
- One design, one gradient for each of its columns, and one point in a round. Any other gradient is an ordinary aggregate: it is asked
  at the sites, and the check already fails if such an aggregate steers. This removes the maps of designs, probes and curvatures.

The price is that the fits of a `parfor` are stepped, sharing their round trips. Fits in a plain `for` are still predicted one by one.

**Kinks.** Clipped scores and probabilities are common and seldom reach the clip, so they are still predicted. After the check has held,
the sites confirm the range at every iterate, which takes one round trip and one score for each. Its cost in time was not measured.
A link made only of analytic functions is spared, since what happens to a row at one iterate shows at the others. The benchmark's links
are of that kind. A pole that is made very narrow on purpose, as in `1 / (1 + 1e12 * (z - c) ^ 2)`, is still checked only at the sample.

**Wrong guess.** Two fits on separate lines of one loop, tried with three steps, were refused or right.

`PredictedLoopsTest` has seven cases for these, and all seven failed before the change.

**Stale levels,** found in the same search. `replace` and an assignment to a column kept a text column's old levels. `table` and
`aggregate` take their size from the levels, so imputing a new code silently left its rows out, and `== "rent"` after
`X[, "home"] = X[, "past"]` used the wrong code. Five of 24 scripts on text, names, dates, folds and `ifRefused` were wrong, all in this
way. Levels now come with the assigned value, and are dropped by a replacement beyond them (`TextLevelsTest`).
