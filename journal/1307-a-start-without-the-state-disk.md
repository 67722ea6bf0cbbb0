# A lone coordinator that started without its disk

Component: ledger. Status: current.

Found by a tester of the operator's tools.

**How it showed.** The only coordinator started before its state disk was mounted, and completed jobs on the empty folder. With the disk mounted it started again, without
an error. The jobs of the time between answered 404.

**Cause.** There were two. An empty ledger needed no `accept-loss`, as an old one does. And the mark then followed the new ledger from its first term, so the longer
ledger on the disk passed it. A disk that came back after `accept-loss` on a backup passed it likewise.

**Fix.**

- An empty ledger that is behind its mark does not start without `accept-loss`. A local cluster has no mounts, so its commands create that file in a folder that holds no file.
- A ledger that goes on after a loss skips a million Raft terms, and no lone ledger goes on in a term before its mark's. Logs are ordered by their last term, so the copy
  that was given up is behind the mark if it comes back, and does not start.
- `accept-loss` is deleted only once the mark has moved. Otherwise a crash between the two would leave a folder that needs it again.

**Tests.** `LoneCoordinatorTest.aDiskThatIsNotYetMountedStopsTheStartAndCostsNothing` and `aDiskThatWasGivenUpCannotSilentlyReplaceItsSuccessor`, and `LocalClusterTest`.
`termsGrowEvenWhenTheDiskAndThenTheMarkAreLost` now creates `accept-loss` for its empty disk.

**Cost.** Availability: a lone coordinator whose disk is really lost waits for its operator. No format has changed. Two ledgers are never merged, so an operator who accepts a loss
and then finds the disk must choose one. A coordinator that lacks both `state_dir` and `mark_dir` still takes itself for new, since nothing tells it otherwise.
