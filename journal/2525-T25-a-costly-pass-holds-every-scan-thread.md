# T25: One wide job's thorough check held every scan thread, and outlasted its cancel

Component: scan. Status: current.

Found by an independent model-run test of the core.

## How it showed

One analyst took each loan's nearest of ten grades by Mahalanobis distance, on 3,072 rows of 400 columns. Another's one-line job on 300 other rows took 89 s, with no `waiting_for`.
After a cancel the site worked on the wide job for 79 s more.

## Cause

The scan shared its threads, and looked for a cancel, only between blocks of 1,024 rows. A product that the thorough check takes term by term cost 70 ms a row here, so a block took over a minute. Reading showed two more ways to the same stall:

- Another job's pass of the same level and table went in step with the costly one.
- A pass of over 8 million operations a row filled its queue's allowance, so no X'X of anybody's began until it had ended.

## Fix

- A thread that has been at one piece of work for a second gets a stand-in, which takes other passes (`StandIns`). That goes by the clock, since a count of operations can be a hundred times too low. The stand-in has one too, which takes no costly pass.
- A job's pass of over 262,144 operations a row is costly. It has a reader to itself, and does not count against the allowance. Costly passes together get 128 MiB of the heap and three quarters of the read buffers (`CostlyPasses`).
- No pass joins a reader whose block is overdue.
- Each step looks for a cancel before it runs, and a term-by-term product before each row.

In the same case the slowest one-line job took 1.1 s, and the wide job completed. No arithmetic has changed.

Yielding between tiles was rejected: one tile of the costliest lawful rows takes up to 47 s by the same rate, and a half-done block holds pages and buffers. So was a thread reserved for light work, which a site with one thread cannot spare.

## Cost, and what is left

A site has two sleeping threads for each scan thread. Costly passes no longer share their reading, and one analyst's go in turn beyond 4 million operations a row. Neither was timed.

Costly passes still wait for each other's memory, and a third one waits for a block to end if two hold all the threads. Work that jobs share, such as the X'X of a stored dataset, is finished even if all who asked for it are cancelled.
A Spark worker has the same scan, but the gateway's queue of tasks for the workers was not tried.

## Tests

`CostlyPassTest`. All six of its cases failed before the fix.
