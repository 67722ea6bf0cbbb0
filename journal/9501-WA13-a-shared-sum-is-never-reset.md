# WA13: a failed merge emptied a sum that other jobs shared

Component: jobs. Status: current.

**Found by** a model's review of the code, and shown on the class alone. No cluster has shown it.

**Cause.** `TableSum.merged` moved the cells in place, so after a full heap it had to forget them. A job that had already checked, outside the lock, that the sum had all its sites could then merge whatever had been added since: one site's rows for all.
The same reading shows a second way. If `add` failed between adding the cells and noting the site, the next job added that site again.

**Fix.** A merge works on a copy, so a failure changes nothing, and it checks the caller's sites under the sum's lock. A sum to which a table was added in part is marked, takes no more, and is replaced as one is whose site has sent other bits.

**Cost.** The copy is four arrays of the table's size. It is dead before the merge reaches its old peak of ten, so the charge is unchanged. That is by counting, and was not measured.

**Tests.** Three in `StepAnswersTest`. They make the merge and the addition throw half way with a table of the wrong shape, in place of a full heap.
