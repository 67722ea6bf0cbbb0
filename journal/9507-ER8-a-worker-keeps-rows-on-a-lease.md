# ER8: an erased row stayed on the workers while the master was down

Component: workers. Status: current.

**Found by** an independent model-run test. 191 s after `publish --erase`, both workers' disks still held the row.

**Cause.** Only an executor deleted copies, on its gateway's orders, and without a master there is no executor. By reading, a refill of several hours delayed the deletion too, since one thread did both.

**Fix.** A worker keeps rows only on a lease. The executor deletes old copies on a thread of their own, and then renews it. The worker's daemon deletes all rows and spilled values once 150 s have passed without a renewal. It looks only for a change in a file, so no clock has to be right.

| Option | Why not |
|---|---|
| `publish --erase` waits for every worker | A dead worker would stop erasures, and its disk would still hold the row |
| The daemon calls the gateway itself | A second authenticated link, which a cut network defeats all the same |
| Delete at each orderly stop | Every upgrade would cost a refill |

**Cost.** If the master or the gateway is down for over 150 s, the workers fetch their rows again, which `docs/workers.md` puts at hours at full size. The gateway scans meanwhile.

**What remains.** A worker whose process is not running deletes nothing until it is started again. The manual tells the owner to empty a removed worker's `state_dir`.

**Test.** `CopyLeaseTest`.
