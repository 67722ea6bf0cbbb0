# Predict a loop by answering its questions, not by rewriting it

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**Problem.** The burst's p99 is the logistic jobs' wait, and each of them read every site's data 300 times. The scan was already
as fast as C (`0137`). A model in NumPy had shown that a surrogate at the centre needs about 7 passes and 86 evaluations. What was open was
how to build that for any script, without weakening the promise of nine digits.

## Where it sits

| Option | Verdict |
|---|---|
| Match the loop's text or its operator graph, and replace it with a built-in solver | Rejected unbuilt. Every spelling needs a pattern, and the solver must repeat the script's own update, stopping test and outputs. |
| A loop node that drives the machine itself | Rejected unbuilt. Forking the machine's state was the hard part, and a run is already a function of its replies. |
| **A source of replies, between the accuracy check and the reply log** | Built. To fork a run is to replay it from its first line. The plan's loop node carries the choice and its price. |

The third has a property that made the rest simple. The script's own run gets a predicted reply only for a question whose lineage is on the
checked path. So nothing in the prediction has to understand the script: if a placeholder for some other aggregate misled the predicted run, the own
run asks a question that is not on the path, and is stepped from there. Recovery came free, since every evaluation goes through the stored log.

A loop is recognized by comparing two iterations' fragments. That costs two stepped iterations, and sees through functions, transposes and fused
carried scores alike.

## What it does

All 80 logistic jobs of the burst (seed 1, 210,000 rows, 14 lenders, `loops=predict`) are predicted. They take 11 to 17 round trips and 31 to
204 evaluations, about 94 on average, where a recorded loss counts as an evaluation too. The worst error against NumPy is 1e-11. Plain descent takes about 55.
`PredictedLoopsTest` has 36 other spellings, links and methods.

## What went wrong

- **One job in 80 stalled at five digits.** The cohort's X'X was estimated by a symmetric correction of all rows' X'X. With an intercept among the
  columns that gave a negative variance for part of the path, and its absolute value put a kink in the prior. An update that keeps the estimate
  positive semidefinite mended it: 44 evaluations. We had first suspected the signed labels.
- **A masked loss was never predicted.** The rewrite that skips masked rows needed `log(1 + exp(z))` to be finite on them, and asked the sites in every
  iteration. That question costs what the skipping saves, so the rewrite now leaves such a sum alone.
- **The careful spellings were the ones that failed.** `max(z, 0) + log(1 + exp(-abs(z)))` has two kinks that cancel. A test of the score's sign is now
  harmless if the link is the same with it decided the other way.
- **The planner chose stepping under load**, 78 s against 664 s with 200 jobs at a site, because only one of the two prices counted the other jobs.
- **The bound on a stepped loop never applied** to a descent from zero: the first error had no size, and 0/0 failed the test. That was safe, and only
  a count of evaluations showed it.
- **Sites that admit only approved scripts** logged five refusals for each honest job. We could have widened approvals to the design's X'X, but an owner who
  approves a gradient has not approved that. Such sites now say so, and their loops are stepped.

## Left out

A row has one score. A multinomial model would need a prior and a survey of the link in several dimensions. Links that are not monotone have no useful
bound on their curvature. A pseudo-Huber loss on residuals of about 1.5 times its scale passed every test, but had not converged after 24 passes.
