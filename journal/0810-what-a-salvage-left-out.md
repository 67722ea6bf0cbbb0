# A salvage left out results that were whole

Component: ledger. Status: current.

A second reading of the fix to L6, and its meeting with that of L2.

**How it showed.** After `accept-loss`, a job that had merely been waiting in the queue at the damaged entry lost its acknowledged result and ran again,
perhaps on other data. And if the entry that starts the ledger's clock was among the missing, a jump of the wall clock made the salvage forget results.

**Cause.** `Salvage` trusted only jobs that were accepted after the damage. Without an `Age`, `JobTable` applies the rule of older releases.

**Fix.** Starting or resuming an attempt drops the job's outputs, so all that the attempt writes from then on is whole, and is kept.
The salvage starts the ledger's clock at a gap.

**Tests.** `SalvageTest`.

**Cost.** Nothing.
