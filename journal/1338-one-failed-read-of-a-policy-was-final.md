# One failed read of a policy was final

Component: operations. Status: current.

Suspected by a reader of the code, and confirmed by the test.

**How it showed.** A policy named an approval that was copied in a moment later. The site admitted nobody until the policy was saved again. A passing read error did the same.

**Cause.** `PolicyFile` kept the failure under the file's stamp, like a reading.

**Fix.** A failed reading is tried again at each use, and logged only when it differs from the last.

**Test.** `PolicyFileTest.aReadThatFailedIsTriedAgainAlthoughThePolicyHasNotChanged`.

**Cost.** While a policy is unreadable, each message reads it and its approvals.
