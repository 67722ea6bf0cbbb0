# T28: A request id returned a job with a looser tolerance

Component: jobs. Status: current.

It was a lead from the independent model-run checks in [2800](2800-the-record-against-the-promises.md).

**Cause.** A submission that was sent again was compared by its script, arguments and sites alone. So an analyst who asked for 1e-9 could get a result that was held to 1e-3.

**Fix.** The tolerance and the forced plan are compared too, and a difference gives 409.

**Test.** `JobLimitsTest.aRequestIdDoesNotReturnAJobThatWasHeldToALooserTolerance`.
