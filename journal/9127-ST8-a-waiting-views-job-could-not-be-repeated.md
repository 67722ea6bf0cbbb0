# ST8: a job on a waiting view could not be repeated after one publication

Component: store. Status: current.

**Found by** an independent model-run test. With `kept_versions` 2, its version was deleted as soon as the view moved.

**Cause.** The site kept its newest old versions, and not those that had answered last.

**Fix.** With each kept version it keeps all that were in service beside it.

**Test.** `DrawnHistoriesTest`, which requires every pinned version to outlast two publications.

**Cost.** Those versions stay on disk for two publications more.
