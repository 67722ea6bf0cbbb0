# T12: Short loops that update X filled the coordinator's heap

Component: jobs. Status: current.

Found by an independent model-run test of overload.

## How it showed

A hundred analysts each ran ten turns of partial least squares on 400 columns, with `X = X - s %*% t(p)`. On the advised 8 GB, 17 to 24 jobs failed for a full heap, or the coordinator died, while the gauge counted under 2.5 GB.

## Cause

Jobs are suspended by what they are charged, and the planner was charged too little, in five ways.

1. A linear form was charged 8 bytes a coefficient. It takes 28, and 112 for each column.
2. `RowMemo` did not count the results that it carried into a new generation.
3. A rehearsal's own memo was not charged.
4. Nor were the forms of a plan's specimens, which live as long as the job.
5. When a job started again under another plan, its earlier runs were taken off the account, though the accuracy check could still reach them.

Reading had found the first two. The others showed only once a test compared the account with the live heap.

## Fix

The first four are counted. For the fifth, a run's forms are dropped at the moment at which their charge is given back, so it no longer matters who keeps the run. They are a pure function of the recipe, and are worked out again if they are needed.

The largest excess of the live heap over the charge, for one job on 300 columns:

| Script | Before | With 1 to 4 | With all |
|---|---|---|---|
| partial least squares | 71 MiB | 32 MiB | 10 MiB |
| `X = X %*% M` | 61 MiB | 7 MiB | 7 MiB |
| a descent on a 300 by 300 matrix | 87 MiB | 58 MiB | 18 MiB |
| twelve different projections | 35 MiB | 0 | 0 |

## Cost, and what is left

Such jobs are suspended sooner, and so wait where they used to run side by side. Forms that share their lines are charged for each: the last script is charged 147 MiB for 117.
The memo's limit was 8 million coefficients and is now 256 MiB, which is about the same for dense forms.

The 18 MiB that remain in the third script were not traced. [3300](3300-T12-a-full-heap-failed-the-job-that-met-it.md) deals with a heap that fills in spite of the count.

## Tests

`CountedHeapTest` collects the garbage after every 64 MiB that a job allocates, and compares what is left with the job's account, for six kinds of script. Four failed before the fix.
