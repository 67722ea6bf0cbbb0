# Ties in loops that stay open (R7)

Component: accuracy. Status: current.

A reader of the accuracy check found both ([1090](1090-ties-in-carried-branches.md)). Each has a test in `KnownRoundingMissesTest`. Each fix below refused that test's script, and none was kept.
The measurements are on 1,200 rows at four lenders.

## A tie on which a loop converges

**Follow the other arm of every tie, however it was approached.** That refuses fewer fits than 1090 had supposed, but it refuses ordinary ones, and lengthens loops that run past convergence.

| Script | Now | With the attempt |
|---|---|---|
| 20 logistic descents that stop when the loss falls by under 1e-12 | all returned | all returned |
| 12 that stop at 1e-13 | 11 returned | 9 returned |
| A power iteration that stops when an eigenvalue of about 4,000 moves by under 1e-10 | returned to 6e-17 | refused |
| 60 turns of a descent that keeps its best loss | 209 round trips | 444 |
| 40 turns that calibrate an intercept, with a branch on the miss's sign | 74 round trips | 107 |

**Follow it only for a test of equality with a constant.** That mends the case and not the class. The same tie was still returned when it was written as `e > a & e < b`, or with a rounded bound.

## One of many tied turns

The ordinary script is a fit of mixture weights with `if (sum(w) != 1) w = w / sum(w)` in each turn. Following eight turns already makes it four times as long.

| Attempt | Round trips of 40 turns, which now take 173 | |
|---|---|---|
| Follow every tied turn alone | 389 | It grows with the square of the turns |
| Add one path with every other arm | 211 | It still missed two turns whose effects cancel |
| Keep eight paths, and give each a run of turns | 229 | Three more such fits took 14% to 46% longer, since a path that is forced in many turns does not rejoin the script's own |
