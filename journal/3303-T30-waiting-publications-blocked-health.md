# T30: Four waiting publications blocked a site's health check

Component: operations. Status: current.

It was a lead from the independent model-run checks in [2800](2800-the-record-against-the-promises.md).

**Cause.** All pages of the operator's port shared four threads.

**Fix.** Each page has its own four.

**Test.** `OperatorPagesTest.publicationsThatWaitHoldUpNoHealthCheck`.
