# Chaos that began after 2,048 turns was not seen (R8)

Component: accuracy. Status: current.

**How it showed.** A loop that was calm for 2,100 turns, then chaotic, and then settled on one of two values, was returned whenever its one or two perturbed runs settled on the same.

**Cause.** `Waypoints` kept an operation's first 2,048 values and no more. So it never saw the runs part, and no further runs were added.

**Fix.** It watches the whole loop. When an operation's points fill their room, neighbours are added together, so that even a short stretch apart shows in a sum. Dropping every
other point would hide such a stretch, and the sums are weighted, since `z` and `1 - z` on one line cancelled in plain ones. Eight runs still all picked the likelier value in 1 of 72 such jobs, so a script of at most 6 round trips now gets 32.

**Test.** `LuckyAgreementTest.chaosLateInALongLoopIsSeen`.

**Cost.** A script whose runs part and meet again is run 32 times at the centre where it was run 8 times.

**What remains.** The further runs are a sample. If chaos picks one result 49 times in 50, they may all agree and another engine not. Refusing every script whose runs part would end that, but
would also refuse a chaotic start that has only one place to settle. [0870](0870-chaos-in-one-cell.md) extends the watch to single cells.
