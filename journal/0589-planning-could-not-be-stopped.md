# H19: planning went on after its limit, and its memory was charged to nobody

Component: jobs. Status: current.

**How it showed.** A coordinator still used a core long after it had refused a script for taking 60 s to plan, or after the job was cancelled. Planning
400 iterations on a factor of 400 by 1,000 filled a heap of 1 GB.

**Cause.** Only the interpreter looked at the interrupt, and the turn was given back while the thread ran on. A job's planning had no limit. The rehearsal's
notes, `PassTrials` and each `RowMemo` kept the recipes of hundreds of iterations alive, with their factors.

**Fix.**
- Every loop of the planner that may walk a recipe calls `PlanningBudget`, which ends it when it is cancelled, or has had 60 s of a core. `Explainer` keeps
  the turn until the thread has stopped.
- The notes hold lineages, and a memo forgets by the size of its factors too. `PassTrials` keeps about 64 MiB of recipes. Beyond that it tries each round as it
  comes, so the estimate still covers them all.
- Those recipes, and the copies that `KeptValueTracker` makes, are charged to the job.

**Tests.** `PlanningLimitsTest`, and `test_coordinator_memory.py` on a heap of 256 MB.

**Cost.** A script with more than 64 MiB of recipes fuses or keeps its values without a comparison. A job fails if one of its revised plans takes over 60 s of a core.
The charges are estimates. The specimens in a finished plan, and the rewrites of a running job, are still not charged. No change of format.
