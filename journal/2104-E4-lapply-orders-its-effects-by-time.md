# E4: the calls of `lapply` drew and wrote in the order in which they ran

Component: language. Status: current.

**Found by** an independent model-run test of loops against pooled runs.

**How it showed.** Three calls waited for a count, and then drew a start with `rand`. The first and the third got each other's draws, and the result was 0.69 of its size from the pooled run's. Of two calls that wrote one output, the first won.

**Cause.** Calls that wait go on in another order, and `Effects` had one counter of draws and one list of writes.

**Fix.** Each call has a `CallPlace`: its path through the `lapply`s above it. Its series of seeds begins at a hash of that path. Writes and printed lines are sorted by it. The script's own series is as it was.

**Considered, and not built.** Making a call wait with a draw until all earlier calls have ended, which would give the very numbers of a `for`. But 200 fits from random starts would then share no round trip, and could pass the limit of 20,000.

**Cost.** `rand` without a seed draws other numbers than before inside `lapply`, and after an `lapply` that drew.

**Test.** `LapplyTest.callsThatWaitDrawWriteAndPrintAsThoseThatDoNot`.
