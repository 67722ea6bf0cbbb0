# H1: what a running job's rewrites remember was charged to nobody

Component: jobs. Status: current.

**How it showed.** A loop of 130 turns on coefficients of 200 by 100, answered from one table of moments, held 229 MiB of the coordinator's heap and was charged 2.

**Cause.** Each run's rewrites remember the linear forms and the factors of recent turns. That is bounded for one run, but a job has several, and keeps each until its check is over.

**Fix.** A run charges its job for those forms, the fused products and the factors, after each aggregate that it rewrites. The exact run that begins the next check gives the charges back.

**Test.** `ChargedMemoryTest.whatTheRewritesOfARunningJobRememberIsCharged`.

**Cost.** Jobs with long loops over large coefficients take turns sooner, and one whose charge passes five eighths of the heap gets `LIMIT_EXCEEDED`.
The charge is an estimate, of cells alone and in whole MiB for each run: that loop is now charged 134 MiB at its peak.
