# Leaving out the lenders that cannot answer

Component: library. Status: current.

**The problem.** One lender with 48 defaults in a window refused an out-of-time fit, and the next one then refused its cross-validation. An analyst found them one job at a time. Often the error named none,
since the library's scripts catch a refusal and stop in their own words. And hints advised leaving out lenders where a policy or a join forbade it.

| Option | Cost when all can answer | When k lenders cannot | Verdict |
|---|---|---|---|
| The coordinator drops a refusing site in mid-job | none | none | earlier sums hold its rows, so the job must start again anyway |
| Ask every lender before each call | a job of two round trips | the same | doubles a count or a `describe` |
| Retry without the one site that an error names | none | k failed jobs, and nothing where none is named | |
| Drop the smallest lenders until the call passes | none | up to k calls | names lenders that could have answered |
| Each job lists every site that refused anything | none | one call | honest probes of gaps are refused too, so it blames too many |
| **An error lists all the sites that gave it. If it names none, `able.dml` asks each lender by itself** | none | one failed job, and perhaps one of two round trips | chosen |

The retry is of the whole public call, in the place that already starts a call again after a publication. So a fit's two jobs, and all the fits of `leave_one_lender_out`, rest on one set of lenders.

**What had to be added.**

- *Warnings wait.* A first try's "the mean is withheld" would have stood beside a complete table.
- *A withheld mean counts as no answer,* since a window's default rate is the commonest case. If no lender may be left out, the table with NaN is returned as before. Wider bins and a withheld maximum do not count: every lender withholds some.
- *`psi` has no lender that refuses,* only one that makes the bins too wide. So it drops the one with the fewest rows in a cohort, one at a time, and never one with 4,096.
- *Sites announce `least_lenders`.* Otherwise neither the hint nor the client could know that a retry would be denied.

**A wrong first version.** `able.dml` wrote each lender's exact rows in the cohort. With `least_lenders` set to all, no subtraction gives that, so it now writes a power of two.

**Not done.** A lender is not left out for a rare level that cannot be kept apart, or for a fill that differs from the others'. Those errors stand, with their own remedies.
