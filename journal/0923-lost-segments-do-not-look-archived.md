# L9: lost segments no longer look archived

Component: operations. Status: current.

**How it showed.** Old segments vanished from both copies of a log, while the site was down or its open segment was untouched. The site served on, and only audits failed.

**Cause.** The site kept no record of what it had archived (`0290`), since a wrong record might have licensed a deletion.

**Fix.** `KeptSegments` keeps a mark in `mark_dir`: the first line that has not been seen in an archive. The archiver moves it before it deletes a segment, and never reads it to decide that.
A mark that cannot be written holds up nothing, since archiving is what frees a full disk.
At the start, and every 10 s, the site checks that its segments go on from there without a gap. It looks for a missing one in the listed archives, which allows moves by hand.
If it is not there either, the site does not start, or lets nothing leave, until the segment is back or `record-loss` has been run. A log without a mark counts from its last gap, since an earlier release let segments be moved anywhere.

**Tests.** `SiteMainTest.aSiteWhoseOldSegmentsHaveVanishedWaitsUntilTheLossIsRecorded`, and in `LogArchiverTest` `aSegmentThatGoesFromBothCopiesOrLosesItsEndLetsNothingLeaveUntilItIsBack` and the seven after it.

**Cost.** One more file in `mark_dir`. A move by hand to a folder that the site does not know cannot be told from a loss, and so stops the site until that folder is listed.
