# A step names its script

Component: disclosure. Status: current.

Bug S3.

**How it showed.** A job opened under `"*"` went on after the site was restarted with approvals only. It used the shapes of somebody else's
approval with values of its own, and read one borrower's income. A withdrawn approval went the same way after a restart.

**Cause.** A site that restarts forgets which script an attempt runs, and then admitted what any approval did.

**Fix.** Every step carries the lineage of its script and arguments, and the site holds the attempt to that approval. The branch that took any
approval is gone: a step that names no script is refused wherever approvals are needed.

**Tests.** `ApprovalTest`: `aJobThatNobodyApprovedDoesNotOutliveARestartIntoApprovals` and the one after it.

**Cost.** Protocol: a new field of 39 bytes in each step. Under a coordinator of an earlier release, a site with approvals refuses the jobs
that were running when it restarted.
