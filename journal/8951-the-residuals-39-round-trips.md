# The residual's 39 round trips

Component: jobs. Status: current.

## The problem

The test of a descent on the residual with rare categories allows 38 round trips for 30 iterations. It twice took 39, each time after other tests on the same cluster, and passed alone. Its limit had been widened once already, "for a plan that the measured rates change".

## The wrong guess: the rates

In process, 150 draws of the rates (round trips of 0.1 ms to 1 s, scans and arithmetic over seven orders of magnitude) all gave one plan and 36 trips. Forced plans gave 36 at the centre, 35 at the sites and 32 by scans.

## The cause

The boundary logs of a failed run have 37 steps: one to pin, three before the loop, 30 iterations, and three in which the further perturbed runs catch up. Step 3 took three tries, and `round_trips` counts tries.

1. It asked for a table of five cells, whose sum an earlier job had left at the leader. Twelve lenders confirmed it. Two had built it anew, and sent other bits. So the shared sum was given up.
2. The two were asked in full, and the twelve confirmed again. The new sum needed their copies, which larger tables had displaced.
3. All were asked in full.

Nine steps of that cluster's life were tried again, and six of them took three tries.

## Options

| | Tries | Cost |
|---|---|---|
| As it was | 3 | |
| Ask all in full once a sum is given up | 2 | Every table crosses every link again, though its copy is usually there |
| Ask in full those whose copy was missing in the first try. Chosen | 2 | None: they would have been asked so in the third |

`StampsTest` has the case: three tries before, and two now. The second is the price of sharing a sum among jobs.

## The test

It now counts the steps in a boundary log, which depend on the script and the data alone, and allows 37. It counts further tries apart, and allows one for each of the two steps that fetch tables. Other tests that bound `round_trips` on a shared cluster can meet such a try too.
