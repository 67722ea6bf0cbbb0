# T29: A table was too large because 4,096 others waited

Component: jobs. Status: current.

It was a lead from the independent model-run checks in [2800](2800-the-record-against-the-promises.md).

**Cause.** `MomentService` used one test for a table's size and for the length of the queue. The link's thread also took the queue's lock for it, which is where one dump showed heartbeats held up.

**Fix.** The limit is gone. Each waiting table belongs to a step that has paid for its plan, so admission already bounds the queue, and answers "busy".
Answering "busy" from within the step was rejected, since one step with that many tables would never end.

**Test.** `ManyBuildsTest`, with 5,000 tables. The late heartbeats were not tried again.
