# Read errors that pass end a site's process

Component: ledger. Status: current.

Found by the promise checker's scenario `read-errors`, in its first run. Reads of a lender's `state_dir` failed for 15 s. The site exited with "error: Input/output error", which names no file, and 174 jobs failed for want of it.

**Cause.** The store took the error for damage, and the site started anew at once. That start could not read the boundary log, and a start that fails ends the process.

**Fix.** Before it starts anew, a site waits up to a minute until its log's segments can be read, and names the one that cannot (`LogDiskWait`). Trying the start again was not chosen, since one that fails half way leaves the log open.

**Tests.** `LogDiskWaitTest`, and the scenario, which now passes on the seed that failed.

**What remains.** After longer errors, or at a first start, the site still exits, and its supervisor must start it again.
