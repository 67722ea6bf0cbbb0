# A first start that was used is kept (L12)

Component: store. Status: current.

**How it showed.** The first `cluster up` was killed while its nodes came up. They served on. The next `cluster up --data` deleted
their results and boundary logs.

**Cause.** The file `.unfinished` was taken to prove that nothing was worth keeping.

**Fix.** Such a cluster is brought back if anything of it runs, or if `SignsOfUse` finds a job in a ledger, a release in a boundary
log, or a publication after the first. A file that cannot be read counts as a sign. The same test is made again under the folder's
lock, with all nodes stopped, before anything is deleted. A start that failed on a bad file is still cleared, so that it can be repeated.

**Test.** `UpCommandTest.keepsAFirstStartThatDidNotFinishIfItWasUsed`.

**Cost.** Nothing.
