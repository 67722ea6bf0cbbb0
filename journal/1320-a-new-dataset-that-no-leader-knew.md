# A new dataset of which no leader knew

Component: ledger. Status: current.

Found by a tester of the operator's tools.

**How it showed.** Three lenders each published their part of a new dataset, one while its link was cut for six seconds. All three commands succeeded.
A job that was submitted afterwards completed on two lenders' rows, with a mean of 4.98 where the pooled one is 9.97.

**Cause.** `publish` confirmed what the site had stored. A job waits only for sites that are known to hold its datasets, and takes another's silence to mean that it holds none.
It cannot wait for every silent site, because of promise 5.

**Fix.** The leader's beat names the version whose announcement is durable in the ledger. A publication that adds a dataset leaves the file `unconfirmed` in `mark_dir`
before it takes effect, and no publication succeeds while that file stands. The file goes once a leader names the current version.

**Tests.** `MembershipTest`: `aNewDatasetIsConfirmedOnlyOnceEveryLaterLeaderWillWaitForItsSite` and the next. `SiteMainTest.doesNotConfirmANewDatasetOfWhichNoLeaderKnows`.

**Cost.** One field in `Beat`, and one file. Adding a dataset takes until the next beat after a commit, and fails after 30 s without a leader. Replacing one still needs no leader.
A job that starts before the command has succeeded may still run without that site, as it would have a moment before the publication.
