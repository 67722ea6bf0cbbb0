# Progress only where it is known

Component: jobs. Status: current.

**The problem.** The console's bar was round trips over the first estimate, capped at 97%, where it stood for most of a long job. Printed lines came only at the end, and a failed job lost them.

**The count.** A rehearsal already knows whether it guessed a branch or a size, or stopped short. If it did neither, and no loop runs ahead, the plan says that its round trips are known.
Only then, and only while the job is within that number, is there a share and a time left. Extrapolating a solver's residual was considered, and set aside: it needs to know which printed number is one.

**The lines.** A completed job prints only the digits that its check vouches for ([5503](5503-K12-printing-only-checked-digits.md)), and before its end there is no check. So early lines carry the mark of doubt, `? `.

The machine runs ahead of its checks and guesses branches, so a line that it has printed may be one that the script never reaches. Such a line could show what a script's own `stop` was written to withhold.
A line is shown only once every check before it has passed, and if it lies before the first open guess. The library shows none.

A loop that runs ahead shows none either: its lines are made from guessed points until the proof ends.
