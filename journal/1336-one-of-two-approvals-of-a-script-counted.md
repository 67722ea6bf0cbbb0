# One of two approvals of a script counted

Component: disclosure. Status: current.

Found by a tester of the operator's tools.

**How it showed.** A script was approved again after its dataset gained a column, and the policy named both files. Its jobs were mostly denied.

**Cause.** `Approvals` kept one approval for each script: the last in a set whose order changes with each JVM.

**Fix.** It keeps them all, and a fragment runs if it fits any one.

**Test.** `ApprovalTest.everyApprovalOfAScriptCounts`.

**Cost.** A fragment is matched once for each approval of its script.
