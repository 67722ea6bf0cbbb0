# H18: one analyst's long jobs held all the memory for jobs

Component: jobs. Status: current.

**How it showed.** A job of half a second waited for memory for over a minute, beside another analyst's 100 slow jobs of 8 MB each.

**Cause.** `JobMemory` knew no analysts. One analyst's jobs took the room for large jobs, the third that is kept for small ones, and the overdraft.

**Fix.** An analyst's jobs together hold no more than they leave free, apart from a lone job and a few small ones. The overdraft goes round the
analysts, and is not given to one who already has over half the room in another job.

**Tests.** `JobMemoryTest`. It replaces a test on a cluster, in which the jobs raced for the memory, so that it showed the bug only now and then.

**Cost.** One analyst alone runs about half as many large jobs at once, and a third as many small ones that are large enough to be counted. A job
that needs more than is free, which beside one other analyst is a tenth of the heap or more, still waits for the one overdrawn job to end.
That stays a known issue: only taking memory back from a running job would end it.
