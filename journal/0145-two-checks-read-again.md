# Two checks, read again

Component: testing. Status: record.

## The break `stamps` was caught by luck

**Problem.** An engine that combines a reply of any step failed `late-replies`, but often with no wrong answer. The command then
printed `MISSED`. The first run here did so too: ten short jobs failed with a reply that did not fit, and all 116 answers were right.

**Why**, from the boundary logs of that run. The sleeping lender answered tries 2 and 3 of 105 steps. For a wrong answer, try 2 must close
the step, and try 3 must come once the next step is open.

1. The restarted sites were cold, and often answered later than the sleeper. Then the step was still open.
2. A job in a convoy waited from half a second to two before its next step. The late reply had been dropped by then.
3. In 79 of the 105 steps a restarted site had lost a vector. The next step is then a replay of the same fragments, for which
   the late reply is the right one.

**What was tried**, one run each with the broken engine:

| Added to the three rounds | Wrong answers |
|---|---|
| Two rounds of jobs that keep nothing, with time for the cold sites to answer | 3, none of them of the new jobs: they had joined the convoys |
| The same jobs, wide enough to ask for tables of moments, which travel in no convoy | 1. On a busy machine both late replies left together |
| One round of those jobs, in which the link holds the first reply back | 14, and 34 and 16 in two more runs: **chosen** |

In that round the sleeper answers try 1 while it is cut off, and is paused again. Try 2 is sent, and the link heals. Only six seconds later does
the sleeper wake and answer try 2. No race is left to win.

`one-attempt` is stricter too. Some try of each step must be whole in the logs *before* any site logs the next step. That sees a mixed combine even
where the answer comes out right: 50 to 127 times in those three runs. And a line that says "busy" no longer counts as an answer.

## The allowance of `long-chain` was weaker

The verdict is by someone who wrote neither the check nor the checkpoints. The first allowance was two stages for 220 iterations. It was
doubled after a failure (`0133`), because every step also carries the twin's recipe.

That is true of the engine, but the first figure was the one promised. `0109` says that a vector on 400 columns has a stage for each 600
iterations. With the twin it had one for each 300. So the check had found a fault, and was then fitted to it.

The engine now cuts a stage after 4 MiB, and the allowance is two again. It was also wider than its reason in another way: a step that only
one site logged was excused whichever site that was. Now it must be a site that lost its vectors. `long-chain` passes so.
