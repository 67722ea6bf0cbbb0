# A refusal that no repeat was given (P3, H19)

Component: jobs. Status: current.

**How it showed.** In the independent check, a client with a timeout of 20 s repeated a submission under one request id. Its script takes the planner's whole minute, and is refused.
The client had no answer after 435 s, and the leader kept a core busy for a minute for each abandoned repeat.

**Cause.** Since the [fix to P3](0623-a-submission-waits-for-its-planning.md) a repeat waits for the first submission. If that was accepted, the repeat finds its job. A refusal went only to the first caller,
who had gone. Each repeat was then planned in turn, oldest first, and they came faster than they were served.

**Fix.** `SubmissionsInFlight` gives a refusal to every equal request that waits for it. It is not kept any longer, since a publication may make the script lawful.

**Test.** `SubmissionsInFlightTest`.

**Cost.** None.
