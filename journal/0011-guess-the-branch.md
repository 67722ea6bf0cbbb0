# Guess the branch

Component: language. Status: current.

**Problem.** `w = w - a * gradient(w); if (abs(loss(w) - old) < tol) done = TRUE` needs the loss before it may ask
for the next gradient, though both are functions of the same `w`. That is two round trips an iteration, and two
passes. A line search is the same.

**Options.**
- Run a throw-away copy of the machine down the likely path, and leave its answers in a memo. The real machine
  would then repeat the central arithmetic, and a twin, whose rounding is disturbed, might not ask the same
  question again. Not built.
- Let the real machine go on, and keep the copy to fall back on, as a processor does. A right guess costs nothing.
  Prints and writes are a log that can be cut back. An error beyond a guess just waits. **Chosen.**

It guesses only a condition that the next trip will decide, and at most four at once. A branch that has gone both
ways is guessed only when its last three outcomes have led the same way twice running.

**Measured.** Trips and aggregates asked, on the cases of `round-trips.dml`. Each has 40 iterations, but for the third.

| Loop | No guessing | Guessing |
|---|---|---|
| tests the gradient's norm | 40 trips, 40 asked | 40, 40 |
| tests the new loss | 80, 80 | 42, 80 |
| stops on the loss after 12 iterations | 24, 24 | 14, 25 |
| line search that takes its first step | 80, 81 | 42, 85 |
| line search that often backtracks | 131, 132 | 87, 143 |

So it saves a third to a half of the trips where it applies, and wastes at most 8% of the aggregates. Every case is
also run without guessing, and must give the same bits.

**The price in privacy.** A site may release, and log, an aggregate that the script never uses. The gate judges it like
any other, and its refusal fails the job only if the guess was right.
