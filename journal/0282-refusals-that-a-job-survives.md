# Refusals that a job survives

Component: disclosure. Status: current.

**Problem.** To skip the rows outside a filter, the planner has the sites confirm that no value exceeds 2^128. Scale a column by 2^128 / t, and that premise
fails just when some value exceeds t. The count is refused, the job starts again without the rewrite and completes, and `stats.round_trips` has grown.
`test_beyond.py` finds the largest income to 11 digits by bisection, and no job fails. Tables with withheld cells, reshaped operands, predicted loops and
`ifRefused` all go on after a refusal in the same way.

| Option | Why not |
|---|---|
| Report the round trips of the last run only, or pad them | the bytes, the plan and the wait tell the same |
| Fail the job | a rewrite would turn a lawful script into a refusal, and the failure tells the same bit |
| A budget of refusals for each analyst | merging bins makes thousands honestly, and the search needs about twenty |
| **Document it, and show it in the audit** | chosen |

The channel adds nothing to what `sum(x > t)` tells by failing. What it added was stealth: no job failed, so nobody looked. The site cannot know how a job ended,
but it can see that a job was refused and then took further steps. The audit now lists that by analyst, from the site's own lines, so it covers any fallback that a
coordinator may have, now or later.

**One case had no trace.** A table with withheld cells was logged like any other aggregate. Its line now says so. A later confirmation of the same table does not:
at a small lender every job that shares X'X would be listed, and a search needs new tables.
