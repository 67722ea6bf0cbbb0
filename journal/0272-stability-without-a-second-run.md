# Knowing that a loop damps errors, without a second run at the sites

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**Problem.** The accuracy check runs every script twice, and since the sample of sites was deleted both runs are evaluated at every site. That doubles
a stepped loop's arithmetic, and would undo a prediction altogether. A perturbed run against the surrogate will not do, since the surrogate is only
right along the path.

A gradient's Jacobian is X'DX, with D between zero and the link's steepest slope. The proposal was to perturb the script twice at the centre, with no
curvature and with the greatest.

## Options

| Test | Verdict |
|---|---|
| Feed errors back through J = 0 and J = the bound | Misses cyclic step sizes. A schedule can damp errors at both ends of the range and amplify them in between, as Chebyshev steps do. Kept as two of the three runs. |
| Many runs, at curvatures in between | A sample again, and each run costs a replay. |
| **Add a run whose error alternates in sign, along the most curved direction** | Chosen. Its response is each step's own gain, which for descent is the step times the largest eigenvalue. Up to 2, no curvature in the range can amplify an error. The excesses over 2 may multiply to 10, for momentum's first steps. |

The third run also disturbs the loop's other aggregates a million times more. If the loss steers the step, the run goes astray and the test
fails, since nothing bounds that feedback.

## The slope's bound

The link is evaluated at the centre on a grid, step by step of its recipe, and a stretch counts as smooth only if no function's argument moves far
within it. So a spike cannot hide between grid points. The sites confirm, by a count of the rows that do not comply, that scores stay in the
surveyed range and that labels take only the two values that their moments suggest. Only a count of zero will do: a refusal could hide a few rows.

An exponential link and continuous weights have no steepest slope. There the sites build one weighted X'X, with each row's steepest slope at six points of
the path and a margin of 1.44. The maximum is taken as a 16-norm, because the gate treats a kink as a filter. This is a measurement and not a proof: a row's
slope could peak between the six points by more than the margin.

## What the test does not see

Rounding within the rows is not a change of `w`. So the perturbed run's rows are evaluated once at the sites, at coefficients where the true reply is
known, and the difference is carried as an error of every reply. It is measured again whenever the scores have doubled.
