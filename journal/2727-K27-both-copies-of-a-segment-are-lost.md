# K27: a site does not start once both copies of a segment are lost

Component: store. Status: current.

**Found by** a model's review of the manual's caveats. It repeats, and `RecoveryTest.aRebuildThatGivesOtherRowsStopsByNameUntilThePublishedFileIsBack` shows it.

**Why no fix is possible.** The site then has only a 64-bit hash of each of those rows, and no row may be kept outside it. The only other copy is the owner's export, and the site takes the segment from there if its hash matches.
Serving the other segments, or an export that differs, under the same version would break the first two promises. So it names the dataset and deletes nothing, and its owner can start it anew on other rows.
Generated rows have one copy because the same command makes them again.

Since a start [no longer reads every block](2708-K8-a-restart-reads-every-block.md), a large site may serve other blocks for a while before it finds the damage, and stops then.
