# A replaced site went back to its first data

Component: store. Status: current.

Bug L7 by another way. Found by a tester of the operator's tools.

**How it showed.** A site that had published February lost its machine, and was started once before its log was put back. The operator restored the log as the guide says.
The site then served January, and jobs completed on it beside the others' February.

**Cause.** A site refuses to start if it has a log and no marks. With neither it takes itself for new, and makes its store from `source_dir`. That store then passed for the operator's confirmation.

**Fix.** Such a store is provisional until a leader has accepted the site's log (`ProvisionalStore`). Meanwhile it is tied to the log that it began with. The site does not start
if another log turns up, or if a coordinator has shown that there was one.

A tester of this fix broke its first version, with no leader present: it asked only whether the log *could* have passed through a noted line, which any log may that has recorded a loss.
The first line's hash is now noted before it is written, and that very line must be found.
A second one put the log back while the site ran. So the same is asked whenever the log's files have changed, and before a leader's confirmation counts.

**Tests.** `RollbackTest.aStoreThatWasMadeWithoutTheLogDoesNotBelongWithIt` and the next three, and `SiteMainTest.doesNotServeAStoreThatWasMadeBeforeTheLogWasPutBack`.

**Cost.** One file in `mark_dir`, for a new site's first seconds. A site that lost everything must now confirm its data as well as record its log's loss.
